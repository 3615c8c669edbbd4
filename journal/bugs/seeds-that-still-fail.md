# Three of 20,000 fresh seeds failed

Found by the simulator on 9c16e9a, in fault seeds 6100000..6110000 and deletion seeds 2100000..2110000. Two are fixed.

| Seed | Result | Earlier builds | Test |
| --- | --- | --- | --- |
| Fault 6107516: three elastic workers | 37 of 47 requests completed after healing. Open, since its fix was undone: see `three-workers-keep-misplaced-spare.md`. | 0.3.0 fails too | `a_fleet_of_three_elastic_workers_recovers_from_overlapping_faults` |
| Fault 6105789: `mooncake`, `tight-deadlines` at load 2 | 53 of 68 completed. Fixed: see `baselines-queue-whole-backlog.md`. | 0.3.0 and 7997283 pass | That of 5101154 |
| Deletion 2107189 | The log records a loss, although no majority lost its disks. | Seeds give other runs there | `a_crash_during_the_creation_of_the_log_is_no_sign_of_a_loss` |

2107189 is fixed: see `unsaved-log-reaches-peer.md`.
