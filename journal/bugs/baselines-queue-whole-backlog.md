# Baselines queued a whole backlog of answers with short deadlines

**Found by** `simulate --seeds`: 5101154, 6105789 and 8860293. Each has `mooncake` or `local-cache`, 30 s deadlines and load 2, and missed its
recovery check.

**Cause.** A resumed request without 15 s to spare was never deferred, and with a 30 s deadline none has that. Decision traces show 36 s of
prefill booked on two workers within a second (8860293), and 19 s booked on the only prefill worker, 4 s before a second one joined (6105789).
A job cannot leave its FIFO queue. In 5101154, the gateway's retry budget refilled the queues for 15 s.

**Fix.** Such a request joins a queue of at most 1.5 first-token targets. Once resumed requests have taken about 8 s of the pool, which is
also the limit under `kvfleet`, it joins only a queue that leaves half of the target to new requests.

The variants ran on the three seeds and the 49 worst of 160 others with these policies and deadlines:

| Variant | Missed checks | Admitted requests that fail | Completed |
| --- | --- | --- | --- |
| Before | 3 | 1,838 | 15,970 |
| Only a queue limit of 1.2 targets | 1 | 1,694 | 16,046 |
| That, and no prefill for answers that are unlikely to finish | 1 | 1,696 | 16,044 |
| Only a queue limit of 0.05 targets | 0 | 2,681 | 16,575 |
| Short prompts first, without the 8 s | 0 | 1,847 | 17,117 |
| The fix | 0 | 1,796 | 16,513 |

Short prompts first would starve long interrupted answers after smaller faults. On 500 further such seeds, no check is missed before or after;
5,891 and 5,956 requests fail, and 176,213 and 177,832 complete. These figures are from a prototype, which also deferred a long prompt
at an empty queue if decode memory was short.

**Tests.** `a_baseline_recovers_from_a_backlog_with_short_deadlines`, which was an expected failure and now has all three seeds, and
`a_backlog_with_short_deadlines_leaves_work_for_a_worker_that_returns`.

**Cost.** As under `kvfleet`, the end of a backlog of over 8 s yields to new requests and can get 504.
