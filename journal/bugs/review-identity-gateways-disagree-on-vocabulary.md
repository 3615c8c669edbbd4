# A gateway that was cut off from the oldest version used another vocabulary

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-gateways-disagree-on-vocabulary.py`.

**Symptom.** One gateway could not reach v1's workers. It sent ids from another gateway's `/tokenize` to v2, 20 of 20 times.

**Cause.** A gateway ordered only the versions to which it was connected.

**Fix.** The order includes the versions that a scheduler lists with both roles. If no reachable version is known to have the oldest one's
vocabulary, token ids, `/tokenize` and `/detokenize` get 503.

**Test.** `an_unreachable_oldest_version_keeps_the_vocabulary_of_its_name`.

**Cost.** Those 503s, also for a moment after the oldest version stops.

**A remainder.** An unreachable version with one role still counted as departed, and its new rank then reached every gateway. Schedulers now
report whether a version has any active worker, and the same test covers that. A scheduler of 0.5.0 does not report it.
