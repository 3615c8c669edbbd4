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
| A gateway asks, and a scheduler answers, only its own deployment | `RequestManager`, `Scheduler::handle_connection`, `validate_message` | A plan with other workers |
| Another deployment's worker has no role at a scheduler | `Session::filter_report` | The same. It still holds and serves blocks. |
| A reservation names its deployment | `Attempt::parse` | Wrong blocks under a key, whatever the scheduler did |
| `x-cache-epoch` names the deployment | `parse_epoch` | A client that continues an answer on another version's gateway. The first version missed this path. |
| The version is part of the namespace | `derive_namespace` | A hit across versions, also where no digest tells the weights apart |

Each process still has one `[model]`, so a deployment needs a gateway and a scheduler of its own. That gives
it its own load view, admission and roles without any change to the planner.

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

## Not built: one scheduler and one gateway for all deployments

With a scheduler for each, a new deployment restarts nodes, a deployment can lack a standby, and a scheduler sees the
other's transfers only as the backlogs in reports. The fault seeds have no second deployment yet. The next steps, in order:

1. **Planner.** Keep one `Fleet` of worker views, because a link or an SSD must have one calendar. Move the
   rankings, the totals, the output lengths, the speed priors, `Accuracy` and the policy with its demand and shedding
   into a record for each deployment, which `WorkerState` indexes. `PlanContext` gets that record. Candidates come from rankings
   and from holders, so only the test for holders is new. A whole `Planner` for each deployment is less work, but
   would apply each report once for each, and book each link in several calendars.
2. **Scheduler.** Key `RoleCounts`, the context limit, the role manager, headroom and credit, and the handoff graph by
   deployment. The heartbeat lists the ready deployments. `filter_report` and `RoleAuthority::OtherDeployment` then go.
   The first connected worker defines a label's weights, because the scheduler no longer has them in its file.
3. **Geometry.** `Placement`, `DemandTracker`, `Fleet`, the store and the worker's fetches take the block size from
   `[model]`. Extents, pool orders and fetch requests must carry it before the handshake may drop that check.
4. **Gateway.** It holds a tokenizer, template and `[api]` for each deployment, and `Submission` names one. It needs the
   `model` field before it hashes, and that can follow the prompt in the body.
5. **The split.** Prefix hashes do not depend on the version, so a gateway can send the keys of each version that shares a
   tokenizer for one more SHA-256 a block. The scheduler then keeps a session where the index has its blocks, and assigns the others by
   share. Hashing the first block to a version needs no index, but sends all sessions with one system prompt to one version, and
   moves running sessions whenever a share changes.
