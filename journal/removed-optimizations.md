# Optimizations that served only retired targets

The 50 us decision, the 5 ms resync and 1,000 workers at full rate on one machine are no longer
targets. A mechanism stays only if it alone gains 10% on the main job or on transfers between separate
machines. Commit `17eee01` is the last release with all of these.

| Removed | What it gained, and where | Last commit |
| --- | --- | --- |
| Re-exec for a heap in huge pages, and its prefault thread | About a tenth of a 15 us decision ([huge-page-heap.md](huge-page-heap.md)) | `1d97d5a` |
| `scheduler.busy_poll`; sent plans kept to be freed on their own thread | A quarter of the slowest decisions, for a whole core ([scheduler-cold-decisions.md](scheduler-cold-decisions.md)) | `1d97d5a` |
| No address randomization, huge pages and doubled stripes for 500 workers on one machine | CPU of 1,000 workers on 32 cores ([thousand-processes.md](thousand-processes.md)) | `1d97d5a` |
| CUBIC forced on sockets beyond loopback | Never measured between machines, where the choice is the operator's | `1d97d5a` |
| `DeferredRead`, `worker.wake_interval` | A fifth of the workers' CPU, with 1,000 on one machine ([thousand-processes.md](thousand-processes.md)) | `22b4f41` |
| The gateway's sleeping admission thread | Fewer wake-ups, for delayed admissions | `99b8032` |
| Prefetches outside the index | Part of the 50 us decision | `48016ac` |

Removing CUBIC from loopback too was a mistake. On a system whose default is BBR, 1 MiB pool transfers
fell from 16.9 / 20.4 GB/s (put / get, one client, medians of three) to 12.3 / 13.9, and with four
clients from 19.6 / 25.3 to 15.5 / 17.2. Loopback has no congestion to control, so it now uses Reno.

`deprioritize_bulk` is a real trade-off ([small-transfers.md](small-transfers.md)), so the switch stays.
It is now off: an inference server keeps its cores busy, and there it cut large transfers to a third.
