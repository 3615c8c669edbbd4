# Reloads, and a live page that agrees with the gateways

## SIGHUP

The problem: revoking a key or replacing a scheduler needed restarts, and SIGHUP killed a node.

- A reload has two phases, since four parts hold credentials. A certificate that does not match its key
  would otherwise leave new API keys beside the old certificate.
- An empty file is a valid configuration without keys, and an editor writes one for a moment. A reload
  therefore cannot turn authentication off.
- `scheduler.addresses` wins over `--schedulers`, against the usual order. A flag cannot be reloaded, and
  every running fleet was started with it.
- Reconnecting to a scheduler whose rank changed would have needed no new event. But a scheduler drops a
  worker's index entries with its connection, so removing the first of three would have emptied the others.
- The TOML parser's errors quote the line. With a reload, that put API keys into the log of a running node.

A new scheduler that only some workers had dialed called its index complete, and an operator would then
stop the old one. Gateways know the fleet's size, but a pool-only cluster has none, and the new scheduler
may not have one yet. So workers pass each scheduler's count of active workers to the others.

Real processes with TLS, 4+6 workers, load 0.6, one run: a key rotation, a new certificate authority, the
replacement of the first scheduler, and three added nodes left 1,525 of 1,525 requests good.

## The live page

The problem: it was green with 99% refused. Its refusals came from the request state machine, which never
sees those of the HTTP layer.

Gateways now send cumulative totals from the place that also increments their metrics, so the two cannot
differ, and a lost report loses nothing. Rates are differences between reports.

| Option for a lookup from any scheduler | Verdict |
| --- | --- |
| Schedulers call each other's admin ports | Not built: those listen on loopback by default |
| Gateways send every outcome to every scheduler | Not built: most traffic under a flood of refusals, and no explanation from the scheduler that decided |
| A query over the control connections, relayed by a gateway | Chosen. It costs nothing until it is used, but a dead gateway's own records are gone |

A worker's loss was first dated by the clock that detects silence. That clock runs eight times slower while
most workers are silent, so the page would have dated a mass failure wrongly.

### Every refusal reason in a browser

The first test compared three of the eight reasons. Gateways now export each reason at 0, so the test reads the list from
`/metrics` and fails on one without a scenario. Two reasons were hard to cause on two cores:

| Reason | Tried | Result |
| --- | --- | --- |
| `workers_busy` | One decode worker with a stricter token interval than the scheduler's | The second plan finds no worker, so the code is `decode_overload` |
| | Four such workers | Chosen: they reject all four plans |
| `scheduler_overload` | Real load | Not tried: it needs tens of thousands of requests a second |
| | A debug log on a pipe that takes one line every 3 ms | Eight clients saturated the single-threaded scheduler. With the planner on its own thread, the queue stays empty until 64 requests are in progress, and the test timed out |
| | A proxy that changes the reason in the scheduler's replies | Chosen: the gateway is what counts refusals, and `plan_queue.rs` tests the shedding |

Reading the verdict against each worker state found a hole. A worker reports a failed engine as a drain, and the verdict ignored
drains, so a cluster whose engines were all dead would have read "Idle" with every worker available. Reports now give the cause, and
a role is an outage when none of its workers takes requests. `kvfleet decommission` had the same hole: it counted a
decommissioned worker that still ran as the role's other worker.
