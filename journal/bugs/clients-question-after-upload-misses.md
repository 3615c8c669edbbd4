# A question that followed its upload at once computed blocks again

Found by an independent tester (a model) of the clients. Script: `clients-question-after-upload-misses`.

About half of the questions within 50 ms of an upload missed 2,000 to 9,700 tokens, or were refused for a rate limit.

**Cause.** The gateway cancelled the upload's booking at the end of its prefill. Until the prefill worker's next report, the blocks were
neither in flight nor in the index. The decode worker's report could end the booking as early.

**Fix.** The gateway leaves the booking, and only the last prefill worker's report ends it, 100 ms later. The decode worker of an upload no
longer counts as a source. The script has no miss and no refusal.

**First attempt.** The booking ended with that report. 5 of 576 questions still missed, since a report's blocks reach the index on
another thread. With the delay, 0 of 1,152 missed.

**Test.** `tests/python/test_cache_lifetimes.py`: `test_a_question_that_follows_its_upload_at_once_finds_every_block`.

**Cost.** The scheduler looks up a booking for each ended attempt of a prefill worker. That was not measured. The booking of a flex upload
still ends with its decode worker's report.
