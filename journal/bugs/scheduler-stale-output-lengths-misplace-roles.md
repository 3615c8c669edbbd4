# A stale estimate of output lengths misplaced roles

**Found by** an independent tester (a model) of the scheduler, with `other-promises/scheduler-stale-output-lengths-misplace-roles.py`.

**How it showed.** After 400 answers that all reached `max_tokens`, ten elastic workers went to 2+8 and refused 9% of the requests at load 0.7.

**Cause.** The next refresh was due after 32 mean lengths, and that mean is huge when no answer has ended. Even when refreshed, the
estimate needed thousands of answers to outweigh its history.

**Fix.** Estimates are also refreshed after 8 to 32 ends. Recent ends are compared with the predicted number, in all and for each
bucket, and counts that they contradict lose at least 80% of their weight. A bucket that they confirm keeps its counts.

A first version halved all counts. It passed the script with 11 and 15 refusals, but still made four needless switches. On reading, it could
also have kept the ends of long answers that finish together while forgetting their tokens, so an end now brings its tokens with it.
A second version also discounted the counts since the last refresh. Answers of 18 tokens then always contradicted the prior of 500, and were never learned.

**Tests.** Those in `planner/load/output_lengths.rs`.

**Cost.** After a change of traffic, the estimate rests on fewer answers for a while.
