# Parallel batches timed out on a slow link

Found by an independent tester (a model) of the pool clients. Script:
`other-promises/pool-parallel-batches-time-out-on-slow-link.py`.

At 50 MB/s, 17 of 24 cached values missed after 3 s.

**Cause.** Client and worker time each batch as if it had the link to itself, while 16 share it.

**Fix.** A bulk batch that fails while its worker's old batches are still moving bytes is repeated with the link to itself. A silent
worker moves none, and is detected as fast as before. A failed retry turns retries off for 10 s.

**Failed.** With the first attempt's timeout for the retry, the script still missed 17 values: the abandoned replies still
occupied the worker's link. The first retry now also gets their time. Ending it once its worker is silent
failed too, because the rate limiter sends nothing while it drains.

**Rejected.** Longer timeouts in the client would still meet the worker's limit for each connection, and would delay the
detection of a paused worker.

**Test.** `tests/engines/test_pool_client.py`: `test_parallel_batches_succeed_on_a_slow_link`.

**Cost.** On a slow link the first attempt's time is lost, and other bulk calls wait for the retries. With `tc tbf`
at 400 Mbit/s, a put of 24 values of 16 MiB took 13.5 s and their get 13.2 s, where the link needs 8 s.
