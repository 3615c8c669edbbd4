# Healed fleets refused requests for over 10 s

**Found by** `simulate --seeds`: 4350043, and five seeds of an unfinished run of 5100000..5110000. Each missed the recovery check.

| Seed | 0.3.0 | Cause | Fix | Good after healing, before and after |
| --- | --- | --- | --- | --- |
| 4350043 | Passes | A backlog under `mooncake` | Deferral | 59%, 84% |
| 5105587 | Passes | The same under `local-cache` | Deferral | 23 of 35 completed, 100% |
| 5105515 | Fails | The same. The queue also pinned all DRAM, so 9 new requests failed | Deferral | 23 of 47 completed, 98% |
| 5101514 | Passes | A decode worker took 11 s to switch, because its reservations waited in the queue that the switch was to relieve | Under a baseline, resumed requests whose first token is seconds away move when the migration starts | 73%, 86% |
| 5101275 | Passes | A refill during a partition left 2+1 workers, and the rule that keeps a spare held that split for 30 s | A pool that gave its second worker to a refill gets it back | 57%, 93% |
| 5101154 | Fails | A backlog with 30 s deadlines under `local-cache` | See below | 72% |

**The backlog.** The partition between the pools in 4350043 was not the cause, as first assumed. The three seeds all have a deletion.
Since 0.3.0, a request that a deletion covers resumes under a random epoch, and shares no blocks. About 90 such requests then need their
whole prompts computed, and the baselines put all of them into FIFO queues, which refused every new request for 12 s.

`mooncake` and `local-cache` now defer a resumed request while such requests have taken over 10% of the pool in the last 30 s, its queue is
over 5% of the first-token target, and its deadline has room. With 20%, 25% and room for `max_tokens`, 4350043 barely passed (80.3%), and
5105587 failed. In 5101275, lifting only the 30 s hold gave 75%.

The deferral broke seed 5306748, whose backlog then used idle prefill time to fill the decode memory (66 of 87 completed). It now also
applies while over 70% of that memory is committed.

In 5101154 no resumed request has room in its deadline. `baselines-queue-whole-backlog.md` has its fix.

**Tests.** `an_overloaded_fleet_recovers_from_a_partition_between_the_pools`, `the_fleet_recovers_from_a_backlog_and_from_a_refill`.

**Cost.** Under the two baselines, the last answers of a large backlog pause for longer.

## Fresh seeds

| Range | Build | Passed | Failures |
| --- | --- | --- | --- |
| 5200000..5203000 | With the deferral | 2,999 | One exceeded 60 s on a busy machine, and passes alone |
| 5300000..5310000 | And the reversal of a refill | 9,998 | 5306748 and 5309573, which pass with the rule for decode memory |
| 5500000..5510000 | c7e7d33 before its last rebase | 9,999 | 5505181 |

That last build also passed deletion seeds 910000..915000. No seed broke a promise.

5505181 has the `kvfleet` policy and 30 s deadlines. It refused every request from 24 to 27 s, so 36 of 60 completed.
`admit-short-timeouts-refuse-other-requests.md` has the cause and the fix.

8860293, found later, had the cause of 5101154.
