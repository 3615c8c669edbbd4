# Several model versions in one cluster

## Problem

The handshake demanded one `[model]` of all nodes. New weights needed a second cluster with its own
schedulers and empty data directories, a decommission for each worker that moved, and every deletion twice.

## What is built

A deployment is a `model.name` and a `model.version`. Each node declares one in its `NodeInfo`. Plan
requests and reservations carry its hash, and block keys cover the version.

| Guard | Where | What it stops |
| --- | --- | --- |
| Equal deployments have equal weights | Handshake of control connections | A worker whose weights differ from its label's |
| A candidate has the request's deployment | `PlanContext::is_candidate` | A plan with other workers. They still hold and serve blocks. |
| A reservation names its deployment | `Attempt::parse` | Wrong blocks under a key, whatever the scheduler did |
| `Start`, `Activate` and `Attach` name the admitted deployment | The worker's `Requests` | An answer under another version's name, whatever the gateway did |
| `x-cache-epoch` names the deployment | `parse_epoch` | A client that continues an answer on another version's gateway. The first version missed this path. |
| The version is part of the namespace | `derive_namespace` | A hit across versions, also where no digest tells the weights apart |

On 16 elastic worker processes, each version got the same 443 requests while four workers were killed and
restarted with the other version. 885 were good and verified, and one was refused.

## Choices

- **The id hashes the label, not the weights.** An id of the weights would make a worker with wrong weights a
  silent third deployment. With the label, it is refused, and the handshake makes equal ids imply equal weights.
- **Fetch connections compare only the geometry.** Two workers that claim one label with different weights
  would otherwise fail each other's fetches and be degraded, although their keys differ.
- **Another name needs a version on both sides.** The first draft admitted any other name. A worker that
  was started without its config file would then have joined, and evicted its SSD tier down to the default
  capacity. Such a start is documented to be refused and to lose nothing.
- **The version wraps the namespace** in a second hash. As one more optional field it could equal another
  model's fingerprint. Without a version, keys are unchanged.
- **Simulated weights change the block bytes and the token.** The bytes alone would give equal answers for prompts
  under one block, and the token alone would hide a block of the wrong version. Only the label selects them, because
  the answers of a renamed model are already defined. Placeholder blocks have no bytes, so only runs with real payloads show a mix of blocks.

## One scheduler for all deployments

With a scheduler for each, a new deployment restarted nodes, and each saw the others' transfers only as backlogs. Now one `Fleet` has every
worker's view, because a link or an SSD must have one calendar. Calendars count bytes. Rankings, totals, output lengths, the policy, credit and
the role manager exist for each deployment. A whole `Planner` for each would apply each report several times, and book each link in several calendars.
[Rollouts](rollouts.md) has the choice of a version.

With one model, the mean decision took 22.6 us before (21.8 to 23.4) and 22.8 us after (21.4 to 24.3): five alternating runs of the `load`
example with 2,000 workers and 20,000 requests/s, on 32 idle cores.

Three models on 40+60 workers against each on its own workers, in short runs of seed 7 with 90 s scored, one run each:

| Workers, block tokens | Good at load 1.0, together / alone | At 1.06 |
| --- | --- | --- |
| 32+48, 512 | 100% / 100% | 100% / 100% |
| 6+9, 256 | 100% / 99.98% | 99.95% / 99.82% |
| 2+3, 1,024 | 99.6% / 98.8% | 98.7% / 98.1% |

At load 0.6, tripling the second model's traffic left it 77% good, and the others 100%.

Seed 31 was not used for tuning. With 30 s of warm-up and 60 s scored at load 1.06, the three were 100%, 99.7% and 99.8% good together, and 100%, 99.6% and 99.5%
alone. Tripling left the second model 80% good, and the others 100%.
