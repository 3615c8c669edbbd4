# A daily budget for SSD wear

## Problem

At rated load a worker writes its SSD over 40 times a day, and nothing showed it. A flat cap on the write rate spends as much at night,
when prefill workers are idle, as in the peak.

## Design

The worker's store keeps 96 intervals of writes and demand. It needs no message: homes are spread evenly, so a worker's own hits and new
home copies follow the fleet's load.

| Question | Choice | Rejected by reasoning, not measured |
| --- | --- | --- |
| What bounds the writes? | The sum over the 97 intervals that a day can overlap | A token bucket of one day allows two budgets in one day. |
| What about a new directory? | Intervals before its history count as having used the mean. | With an empty window, rising traffic spends the budget before its first peak, and a lost file grants a new budget. |
| Which signal? | Hits plus new bytes | New bytes alone are closer to prefill load, but writes lower them, with hours of delay. |
| What survives a crash? | The history is saved before a write, 1/1024 of the budget ahead. | A timer forgets the last writes at each crash. |

An interval gets 0.5 bytes for each byte by which the previous one's demand exceeded a threshold, which is solved so that the last day would
have used the budget. With a slope of 1.0 at load 0.75 (seed 1, with fast links and short answers to save time), the peak hour rose only from 97.3% to 97.6%
good, and the hour that starts 4 hours before it fell from 98.2% to 92.9%. At 0.5, prefill is 96 to 99% busy through the five hours before the peak.

## Runs

`simulate --prefill 8 --workload daily --short-run --stream-interval 100ms --seed 4401`, one run each. Rows without a wear figure
end with the peak hour (`--warm-up 75m`). The rows without a budget are from the build before this change, so the comparison is not of one build.
`mooncake` has its default threshold.

| Limit, drive writes a day | Order | Load | Good in the peak hour | Hits | Wear on the second day: mean, maximum |
| --- | --- | --- | --- | --- | --- |
| None | LRU | 0.85, 0.87 | 99.24%, 99.11% | 58.5%, 58.9% | |
| Flat 3 | LRU | 0.50, 0.56 | 99.93%, 98.86% | 40.8%, 38.3% | |
| Flat 3 | `mooncake` | 0.53, 0.57 | 99.88%, 99.18% | 40.8%, 37.1% | |
| Budget 3 | LRU | 0.70 | 95.91% | 47.9% | |
| Budget 3 | Learned | 0.66 | 99.78% | 51.3% | |
| Budget 3 | Learned | 0.70 | 97.73% | 50.3% | 2.92, 3.00 |
| Flat 10 | LRU | 0.63, 0.69 | 98.69%, 96.41% | 45.3%, 45.4% | |
| Flat 10 | `mooncake` | 0.65 | 97.29% | 44.0% | |
| Budget 10 | Learned | 0.82 | 99.07% | 56.3% | 9.90, 10.00 |
| Budget 3, one tier of 61.44 TB with 8 times the rates | Learned admission | 1.0 | 99.66%, and 98.71% over 150k tokens | 68.6% | |

The last run wrote 1.96 times its tier in the day up to its peak. At 3, the budget alone adds about 10 points of hits in the peak, and the learned order 2.5.

The aim was 1.3 times the capacity under a flat cap. That is met at 10 (1.32) and missed at 3 (1.21). At 10, 94% of the unlimited capacity remains, against an
aim of 95%; single runs cannot resolve that difference. Prefill is the bottleneck in every row with 4 TB, and [a better order](learned-value.md) has little left to give.

## Open

- The first day is spent almost evenly, so its peak is 91 to 93% good at the loads above.
- A short run keeps the times of surplus copies and pins while it divides DRAM by 10, which probably costs `kvfleet` hits. A full-size run takes hours, and was not made.
- The scheduler does not price wear when it gives a block two homes. It sees only the copies that are lost unwritten.
- `simulate --find fleet` does not size flash.
