# The workloads `returning` and `daily`

## Problem

In `rated`, a session's past says nothing about its future, and no document is used again after two hours. So it cannot show what a
retention policy gains, and its constant rate gives a daily wear budget nothing to save for. No report showed wear either.

## The generator

`rated` draws each arrival and then chooses its session ([workloads.md](workloads.md)). That cannot give a session its own probability
of continuing, so here each request schedules the next. The cost is that the rate follows a load step only within minutes.

A return takes the place of an upload in one Poisson process of session starts. If returns were added to the uploads instead, the rate would
rise for hours and lag behind the daily curve, and the peak hour would not have the stated load. That was rejected without a run. In `daily`,
a return's time is also weighted by the curve, or else most sessions at night would be returns.

A separate Python generator of the same model is the reference. At 60 requests/s, in the third hour, over seeds 1 to 3:

| | Reference | `returning` |
| --- | --- | --- |
| Requests/s | 59.3 to 59.8 | 59.2 to 59.5 |
| Uploads | 31.8 to 31.9% | 31.9 to 32.1% |
| Mean prompt tokens | 61,632 to 62,256 | 61,214 to 62,045 |
| Hit ratio of an unlimited cache | 68.2% | 67.8 to 68.2% |
| Seconds since the document's last request: p50; p90; p99 | 168 to 171; 1,992 to 2,053; 6,963 to 7,031 | 168 to 170; 2,009 to 2,023; 6,984 to 7,098 |

`daily` has no reference. At a nominal 10 requests/s, its peak hour had 9.7 and 10.0 on two seeds, with 31.8% and 31.0% uploads.

## Scoring

- The figures about requests cover the peak hour, so a search needs no rule of its own. A policy could then fail at other hours
  unnoticed, so the report also has a row for the whole day.
- A short run divides the SSDs and the day by 10, and leaves the rates. Drive writes in its day therefore equal those at full size.
- The projected life is that of the most written drive, which was 11% and 16% above the mean in the two runs below.
- The unlimited cache's hit ratio covered only completed requests, so a policy raised it by refusing uploads. It now covers all.

## Cost of a run

The simulator allowed half of its clock's 78 hours, and now allows 72. It also kept the id of every prefilled request for the audit of
refusals, and now drops those that completed. HTML plots keep two points for each pixel column.

`simulate --workload daily --threads 1`, seed 1, at `opt-level = 2` on a busy machine:

| Further flags | Requests | Time | Peak memory | Good in the peak hour | Returns' hit ratio | Drive writes a day |
| --- | --- | --- | --- | --- | --- | --- |
| `--short-run --load 0.6` (8+12) | 372,679 | 11 min | 181 MB | 100% | 11.6% | 20.2 |
| `--prefill 1 --load 0.4` (48 hours) | 308,967 | 6 min | 196 MB | 99.46% | 26.4% | 10.7 |

Memory still grew by 26 and 44 MB after the first sixth of these runs. The timelines explain about 140 bytes for each simulated second,
and the rest was not traced. A run with faults also keeps every request's record. Two full days on 8+12 were not run: at 25 times real
time they take two hours. `--short-run --warm-up 75m` ends the scored day with its peak hour, which saves a quarter.
