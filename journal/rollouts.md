# Splitting traffic between versions

## Problem

A router that splits requests by weight moves a session at every other turn, and each move computes the whole prompt:
282 full prefills for 150 sessions at 50%. At load 0.9 the prefill pool has about a tenth to spare.

## Design

A gateway offers the chain of every version, and the scheduler tries them in order until one admits the request.

| Request | Order |
| --- | --- |
| New session | By deficit against the shares. Above a load of 0.7, the least loaded first. |
| Session | The version with the longest cached prefix, then the model's one destination |

- **One destination** bounds the moves without a record for each session. It is the version that has last gained two workers, so
  `kubectl rollout undo` reverses it and one restart does not. A session on the destination is refused instead of moved.
- **The index finds sessions**, because it survives a scheduler's restart. A hash of the first block would send all sessions with one
  system prompt to one version. The index has the same flaw until both versions have that prompt, so a prefix at which 8 requests
  end within about a minute is no session.
- **Estimates have keys that no worker stores.** Schedulers record those of every request in a `HistoryTable`, also before a rollout.
- **A rule names the bad version**, with share 0. A rule that preferred the good one would silently block the next rollout.
- **Rules are last-writer-wins registers**, saved by each scheduler and relayed by gateways. The deletion log would need a majority,
  and a rollback is most urgent when nodes are failing.

The load is the larger of the decode memory's share and the fourth root of the prefill queues' share. Neither it nor 0.7 was tuned.

## The order of replacement decides

`rated` at load 0.9 on 40+60 workers, short runs, seed 1, one run each. The rollout takes 180 s and a worker is down for 6 s, so 6 s stand
for a minute. The first two rows score 220 s and precede the longer drain below; the others score 200 s.

| Order | Refused | Failed | Worst 6 s | Moves |
| --- | --- | --- | --- | --- |
| Even, roles in proportion | 786 | 142 | 94.1% | 1,087 |
| The same with elastic roles | 335 | 195 | 92.8% | 1,129 |
| Prefill in 75% of the time | 197 | 232 | 90.9% | 847 |
| Prefill in 60% of the time | 328 | 123 | 91.6% | 1,086 |
| Prefill in 75%, and slower toward the end (`--taper-rollout`) | 0 | 102 | 98.0% | 650 |

Follow-ups are 70% of the decode load, and trail their uploads by about 660 s. So the old version's decode load lags behind its shrinking
capacity. A fluid model of an even rollout of 30 minutes leaves it 28 to 37% of the follow-ups at the end. Their moves add 65 to 85% to the
prefill load at the peak. Earlier moves do not help, since the prefill capacity that they take sends new sessions to the old version.
Only an order that gives the new version its prefill workers early, and keeps some old decode workers late, avoids that.

The failures are admitted answers that found no other worker of their version. A short run keeps the length of answers, so it drains ten
times as many for each request, and kills the last worker after 6 s.

## A lead for prefill, and an early end of the old version's traffic

With full-size caches, the even order had a worst minute of 95.5%, and computed 17% more tokens (seed 1, 35 minutes scored).

**The bound.** Each session enters the new version through one full prefill, so that version's prefill workers limit how fast the old
one empties. Both pools are 78% busy at load 0.9. In a fluid model with the workload's think times, the worst excess of demand is:

| Order | Follow the shares | Fill the new version | Also move sessions early |
| --- | --- | --- | --- |
| Both roles at one rate | 6.0% | 6.0% | 6.0%, or 4.3% with workers that are never idle |
| Best of 13 orders with prefill ahead, at even intervals | 5.4% | 4.7% | 4.3% |
| 80% of prefill in 40% of the time, decode nearly even | 1.8% | 1.4% | 0.2% |

So no routing meets 99% when both fixed roles are replaced at one rate in 30 minutes. The last order is now that of `--rollout`,
and replaces `--taper-rollout`. It suits traffic whose follow-ups are a large part of the decode load. Without follow-ups it would strand capacity; that was not measured.

**Routing.** Short runs as above, with 200 s scored and prefill ahead. The extra tokens are against a perfect LRU cache.

| Routing | Refused | Failed | Worst 6 s | Extra tokens |
| --- | --- | --- | --- | --- |
| New sessions fill the new version to a load of 0.8 | 2 | 129 | 97.1% | 7.4% |
| And every old session moves below 0.8 | 3 | 0 | 99.8% | 19.0% |
| Both at 0.7 | 0 | 4 | 99.8% | 16.6% |
| Moves below 0.8, once the old share is under 25% | 0 | 0 | 99.9% | 13.5% |
| **Moves below 0.7, while the old version is above 0.7**, with the drains below | 0 | 0 | 99.9% | 7.1% |
| The same with `--even-rollout` | 252 | 0 | 96.9% | 9.6% |

A move that is not needed yet displaces a new session to the old version, where it is computed twice. The last two rows also let a replaced worker
finish its drain, as `bench` does, so their last workers return late. The simulator used to kill it after the downtime, and the fault seeds still do.

The gain of each change, on 6+9 workers at load 0.4 with a quarter of them down (`a_rollout_fails_no_request_and_moves_no_session_twice`, seeds 1 to 3):

| Change | Good |
| --- | --- |
| None | 97.8 to 98.9% |
| Draining workers keep their answers | 98.5 to 99.1% |
| And new sessions fill the new version | 99.3 to 99.6% |
| And sessions leave a crowded version | 99.4 to 99.6% |

Filling starts only when a version has lost a worker and is not idle, so a paused rollout and a quiet fleet follow the capacities.
Drains are long only where the version lacks room, because a long drain idles most of a worker.

**A rollback** that undid the replacements in their order had a worst 6 s of 87.3% on 12+18 workers (seed 1). The restored version had 3 prefill
workers for all new sessions, while the other lost the decode workers that its sessions needed. With prefill first again it is 99.2%.
Wrong guess: giving the rolled-back version new sessions before the other refuses them. That gave 88.0% in the first order, and 96.8% in the second.

**Results** are in [the measurements](measurements.md#rollouts), and later ones in [the manual](../docs/performance.md#rollouts-simulated).

| Run | Result |
| --- | --- |
| The `bench` run that gave a wrong answer, on three cores | All 23,346 answers were right. The cores were otherwise idle, so 99.4% were good, and few requests can have reached the cutoff. |
| `chaos --load 0.4 --duration 90s --rollout 12s:55s`, seeds 7 to 9 | No violation. 99.1, 98.0 and 98.3% completed, and 6, 19 and 14 failed. |
| Seeds 1000000 to 1001399 | No wrong answer. 1000728 (`local-cache`) and 1001251 (three zones, elastic) recover too slowly; the causes are not known. |
| 100 elastic workers, short run of 180 s, seed 13 | 96.6% good, and 24 failed. A role switch keeps its 10 s there. |

Not built: a worker that goes on serving after SIGTERM until its version can spare it. It would pace any orchestrator, but would also delay every eviction.

## The bound of an even rollout

The fluid model above tried three routings, and counted tokens. The target counts requests, and admission sheds long prompts first, so a better
routing might still have met it. `benchmarks/rollout_bound.py` is a linear program over all routings of `rated` at load 0.9: it knows the future,
has no queues, and chooses what to refuse. These are its highest admitted shares of the worst minute:

| Order | Pools may be busy for | Refusing any length | Refusing the longest first |
| --- | --- | --- | --- |
| Even, 30 minutes | 100% | 95.3% | 98.7% |
| | 95% | 90.5% | 97.2% |
| Even, 45 minutes | 95% | 99.9% | 100% |
| | 90% | 94.7% | 98.5% |
| Even, 60 minutes | 90% | 99.8% | 100% |
| Prefill first, 30 minutes | 95% | 100% | 100% |

So no router reaches 99% in 30 minutes, and ours is near the bound of pools that are 95% busy. The limit is the new version's prefill pool: every
session needs one full prefill there, and the old version's idle prefill workers cannot help, since their blocks are of other weights.
Only more time, another order or elastic roles remove it. A worker that outlasts its SIGTERM would only add time.

## Elastic roles oscillated

The log of the run with a worst minute of 91.5% (30 workers, seed 14) showed a feedback loop. When the old version's decode pool was full, every new
session went to the other version. Within 10 s the forecast took that for a step of the mix ("prefill needs 0.8 and has 5"), and moved four prefill
workers to decode. The new sessions then returned, to one prefill worker.

While loads divide a model's new sessions, a version's forecast now fits only its longest window. One run each, with full-size caches:

| Forecast | Seed 14: worst 60 s, refused, switches | Seed 2 |
| --- | --- | --- |
| Follows steps | 91.5%, 475, 50 | 98.3%, 144, 31 |
| **Window of 180 s** | 98.6%, 109, 27 | 97.9%, 85, 19 |
| Window of 80 s | 98.9%, 112, 21 | |
| 180 s, and one switch at a time | 98.2%, 110, 20 | |

The window of 80 s is no clear gain, and would be another constant. The remaining misses are in the last three minutes, when the old version has two to four
workers. Each is a thirtieth of the fleet, and the drain of a pool's only worker is an outage of that version. The cost is that a real step
of the mix takes up to 3 minutes to follow during a rollout. A canary with a fixed share does not have that effect.

Seeds that were not used for tuning, at load 0.9, one run each:

| Fleet | Good | Worst 60 s | Extra tokens |
| --- | --- | --- | --- |
| 30 elastic workers, seed 45 | 99.92% | 98.6% | 10.3% |
| 100 elastic workers, seed 41 | 99.96%, and one answer failed | 98.9%, near the end | 11.1% |
| 40+60, prefill first, seed 43 | 99.98% | 99.6% | 10.5% |
| 40+60, even, a short run of 45 minutes, seed 46 | 100% | 100% | 3.9% |
| 400+600, prefill first, a short run, seed 31, at db98ded7 | 99.98% | Over 99.4% in any 6 s | 6.5% |
| The same with these changes, seed 42 | 99.98% | 99.6% in 6 s | 6.6% |

## Bugs

- **The last workers failed their answers.** After `worker.drain_timeout` they returned them to gateways that had nowhere to place them.
  Schedulers now tell a worker that its version is superseded, and it drains for up to 60 s. A version that is merely full needs that too.
- **Credit changed the version of a reserving request.** After a rejection, a request at its cutoff is admitted on credit even if it has
  a second plan. Credit chose the version with the largest share, so the answer named one version and came from another. The checker saw
  1 or 2 in 87,000 requests, and 590 fault seeds saw none. A reservation precedes the admission that fixes the version, so the worker's check
  of it could not help. `Start`, `Activate` and `Attach` now name the version too. A third of the seeds got old reports and 20 ms stalls
  of all workers, and without the fix seeds 1000019 and 1000062 of the first 100 fail.
- **A restarted scheduler gave a label to a refused worker**, which was still retrying, and then refused all the others. Making such a worker exit
  when a scheduler restarts left a race with a worker that starts at that moment. Now the traffic rules bind each label to its first worker's id, and that exit is gone.
  A binding that expires without workers would fail after a power loss, when the wrong worker can load first, so only an operator releases one.
  Of two concurrent bindings the earlier holds, so a scheduler with an empty disk loses to any gateway's copy, which precedes that gateway's requests.
  A released label was first bound again to any connected worker. A tester (a model) paused a scheduler, which then bound it to workers that had stopped. Now only a new connection binds it.
- **A restarted scheduler ended long drains** with its first ping, before it knew of the rollout. A drain now keeps its longest timeout.
- **The cache policy check assumed one block size**, and reported leaks in 4 of 500 seeds.
- **A restarted scheduler reversed a rollout**, because it ranked the versions' growth by the order of their connections. A worker's first
  report now has its uptime, and a version has grown when its second youngest worker started. Saving the direction would fail without a data directory.
- **Rules did not divide a shared alias.** Shares were computed for each `model.name`, and schedulers do not know aliases. They are now computed
  for each request, among the versions that it offers. Fixed shares that summed to under 100% were scaled up, which gave a canary of 5% half of the sessions.
- **Short turns made a session a shared prefix**, since 8 of them ended in one block. A request now counts only if it is no longer than an
  earlier one with that prefix. Of n questions about one system prompt, only about ln n are the longest so far.
- **Workers that no gateway could serve passed `/health`.** A worker cannot tell whether the gateways have a tokenizer's path, so they now confirm each deployment that they load.
- **An estimate chose a version that then rejected the text**, for its context limit or its template. The gateway now submits it again to
  the versions that accept it. Offering long texts only to the largest limit would have moved sessions against the traffic rules.

## Detailed rules at 6cdf2c10

For 5 minutes after a version has lost a worker, and unless it is nearly idle, it gets only the new sessions for which the growing version
has no room. Its sessions also move early if it is crowded. These count as new sessions:

- A prompt with no cached block.
- A prompt whose cached part ends where those of 8 requests in about a minute did, such as a system prompt.
- Text that is admitted before it is tokenized, until it has some thousand tokens of its own.
