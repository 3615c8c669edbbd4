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

## The fleet's demand, an hour ahead

In a throwaway model of whole documents at load 0.7, the hours before the peak needed 10% more prefill than the peak, because a write yields its hits over the next hours.
Following the trend an hour ahead lowered the worst hour by 10%. A slope of 0.3 plus the excess share of the demand suited both budgets; the best constant is 0.5 at 3 and 0.8 at 10.
In the simulator that lead lost 4 points. A worker that writes gets more homes and hits, so its own demand rose by 40%, and it spent its budget two hours early.
The first design's claim that no message is needed was wrong: schedulers now send their offered bytes. The threshold also respects when the last day's writes leave the window.

| Budget 3, load 0.7, seed 4411, `--warm-up 75m`; each row adds to the last | Good in the peak hour | Hits |
| --- | --- | --- |
| First design | 98.70% | 50.7% |
| A lead of an hour | 96.52% | 47.0% |
| The rising slope, and history in plans | 96.62% | 47.2% |
| The threshold from the window | 95.79% | 45.9% |
| The fleet's demand, and the [corrected ranks](learned-value.md) | 98.78% | 51.4% |
| That without the lead | 98.51% | 50.7% |
| Half the lead and a slope from 0.6, rejected because the whole day falls from 98.57% to 98.37% | 99.04% | 52.0% |

| Seed 4421, not used for tuning; one build, one run each | Load | Good in the peak hour | In the day up to it | Hits | Wear |
| --- | --- | --- | --- | --- | --- |
| Budget 3 | 0.69 | 99.22% | 98.84% | 51.7% | 2.43 |
| Budget 3, 20 elastic workers | 0.78 | 99.60% | 99.63% | 48.1% | 2.19 |
| Flat 3, LRU | 0.54 | 98.79% | 99.71% | 37.9% | 3.00 |
| Flat 3, `mooncake` | 0.55 | 99.47% | 99.91% | 37.7% | 3.00 |
| Budget 10 | 0.84 | 99.07% | 98.22% | 58.6% | 7.52 |
| No limit, LRU | 0.87 | 98.86% | 99.76% | 60.8% | 29.72 |

At 10, 97% of the unlimited capacity now remains. At 3 the ratio is about 1.3 on this seed and 1.24 against the baseline of seed 4401. The model gives about 1.25, and
1.3 only to an oracle that knows each session's probability of continuing, so twice `mooncake` is out of reach. Prefill at a fixed load of 1.0 differs by more (1.35 in the model), because a higher load also shortens retention.

With eight simulated drives of 7.68 TB and a budget of 3, seed 8801 at load 1.0 was 99.48% good in the peak hour, and 97.11% above 150,000 tokens, at 1.96 drive writes a day (at most 2.29).

## Open

- The first day is spent almost evenly, and the second day's morning has too few writes, so other hours are worse than the scored peak. No run covers a third day.
- A short run has less DRAM left beside its pins; in the model, a fifth less costs 3 points of hits. A full-size run was not made.
- The scheduler does not price wear when it gives a block two homes. It sees only the copies that are lost unwritten.
- `simulate --find fleet` derives the drives from the measured writes, and does not simulate them.
