# The builds behind the figures

docs/performance.md gives figures without their builds. Most of release 0.2.0 changed at once, so few of
its figures are from the final commit. The page as of 17eee01 has measurements that were not repeated:
the soak, the gateway's CPU for each request, SSD throughput against `fio`, TLS transfers, and 1,000
workers on one machine.

| Figures | Build | Seeds |
| --- | --- | --- |
| `rated` at 400+600: `kvfleet`, and `mooncake` at load 1.0 | about 10cb9d1 | 9002 |
| `mooncake` above load 1.0 | 17eee01, so without cached answer blocks | 9001 |
| `random` | 66b4e8a; two constants changed afterwards. The baselines ran on a slightly earlier build | 5000 to 5300 |
| `bursty`, growing sessions | f512a88 | 9001 |
| Elastic roles | see elastic-roles.md | |
| 1,000 workers on separate machines | 05749b8; a fix for the late refusals followed and was not run at that size | 11 to 13 |
| 80+120 on separate machines, faults on one machine | af20cdd | |
| Deletion at 400+600, decommissioning | 9a2b105 | 9101, 5 |
| Fault seeds, CPU and transfers | about 10cb9d1 | |
| Real engines | 5a04e5e and f87375f; equal answers on 727c6e6 | |
| The index | 17eee01 | |
| Searches | 7c96593 and 5aff541 | |
