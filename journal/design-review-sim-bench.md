# Design review: simulator and benchmark

The review was by a model that did not write the code. It did not read the simulator's network,
queue and shard modules or the report's tables.

| Finding | Action |
| --- | --- |
| The recovery criterion of fault runs had been weakened twice | Replaced, moved to its own file, and tested with runs that must fail; see [seeded-faults.md](seeded-faults.md) |
| A `frame-N` fault that never started gave a clean report | Error |
| `corrupt` or a disk fault on a gateway or scheduler was accepted. On a gateway it exempted attempts from the P2 and P3 checks | Error |
| Peers after `/` were ignored unless the fault was a partition | Error |
| `--burst-at` after the end dropped the burst; `--svg` with a range of seeds wrote nothing | Errors |
| A huge `--duration`, `--warm-up` or `--burst` could overflow or exhaust memory | Limits of one year and one million |
| A report file in a missing directory was lost at the end of the run | The directory is created |
| A seed that panicked was reported as a timeout | Own message |
| `--faults` with `--restarts-per-minute` usually had no healed phase, and failed with "0 of 0" | The restarts end with the random faults |
| `--find capacity` scaled the initial load but not `--load-steps` | Both are scaled |
| `--burst-tokens` was not checked against the context limit | Error |
| Simulated clients resumed every stream of a lost gateway at once | They call the real client's `ResumePacer` |

## Left

- `least-loaded` fails admitted requests under overload with no fault (`retries_exhausted`,
  `deadline_exceeded`). The errors are explicit, so P2 holds.
- `bench` reads a worker counter that is absent from `/metrics` as 0.
