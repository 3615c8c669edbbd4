# A restarted background response billed its new prompt as cached

**Found by** an independent tester (a model) of the history of requests, on 0.6.0 before its release. Script: the tester's `history-restarted-response-billed-as-cached.py`.

**Symptom.** A flex response was admitted without a plan, and lost its gateway and its worker. 2,048 of its 2,427 new tokens were billed as cached.

**Cause.** The store had the prediction of the admission, which for a waiting flex request is the whole prompt.

**Fix.** If the first attempt starts with another count, the gateway stores that as `ID.cached-tokens`, which a restart prefers. The script and its
control exit 0.

**Test.** `a_background_response_without_a_plan_saves_the_cached_tokens_of_its_first_attempt`.

**Cost.** One small write for such a response, which its attempt does not wait for, and one read for a restart.
