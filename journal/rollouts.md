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

## Bugs

- **The last workers failed their answers.** After `worker.drain_timeout` they returned them to gateways that had nowhere to place them.
  Schedulers now tell a worker that its version is superseded, and it drains for up to 60 s.
- **Credit changed the version of a reserving request.** After a rejection, a request at its cutoff is admitted on credit even if it has
  a second plan. Credit chose the version with the largest share, so the answer named one version and came from another. The checker saw
  1 or 2 in 87,000 requests, and 590 fault seeds saw none.
- **The cache policy check assumed one block size**, and reported leaks in 4 of 500 seeds.
