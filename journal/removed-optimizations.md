# Optimizations that served only retired targets

The 50 us decision, the 5 ms resync and 1,000 workers at full rate on one machine are no longer
targets. A mechanism stays only if it alone gains 10% on the main job or on transfers between separate
machines. Commit `17eee01` is the last release with all of these.

| Removed | What it gained, and where | Last commit |
| --- | --- | --- |
| Re-exec for a heap in huge pages, and its prefault thread | About a tenth of a 15 us decision ([huge-page-heap.md](huge-page-heap.md)) | `1d97d5a` |
| `scheduler.busy_poll`; sent plans kept to be freed on their own thread | A quarter of the slowest decisions, for a whole core ([scheduler-cold-decisions.md](scheduler-cold-decisions.md)) | `1d97d5a` |
| No address randomization, huge pages and doubled stripes for 500 workers on one machine | CPU of 1,000 workers on 32 cores ([thousand-processes.md](thousand-processes.md)) | `1d97d5a` |
| CUBIC forced on every socket | 27 to 46% on loopback, on a system whose default is BBR ([bulk-transfer.md](bulk-transfer.md)). Never measured between machines, where the choice is the operator's. | `1d97d5a` |

`deprioritize_bulk` is a real trade-off ([small-transfers.md](small-transfers.md)), so the switch stays.
It is now off: an inference server keeps its cores busy, and there it cut large transfers to a third.
