# Resumed streams

## Problem

A continuation was built from the resuming request, and attached to each choice as soon as it found it. Independent testers (models) showed 14 bugs
in resumed streams and their bills. Each has a file in [bugs/](bugs).

## Design

Only the chosen designs were built, except where a row says otherwise.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to attach | After a probe of every choice, and after the lost ones are admitted. An attachment ends the first connection, so it must not precede a step that can fail. | Attaching at once restarted choices that were then cancelled, which was the source of the late tokens. |
| Request ids | The request's meter gives each submission of a choice its own. | An offset in each of three callers: one had forgotten it. |
| The keys of a regenerated answer | The same, with a higher fencing token. Workers report the highest that they know, and it grows with the stream's age. | A new secret fences nothing, and two resumptions of one id both complete. |
| Workers that miss a fence | A gateway repeats its last 8,192 fences to each worker that connects. | Fences at the schedulers would make a resumption depend on them. |
| Tying a resumption to its request | A digest of the first request's id, prompt, options, tier and `n` in the lease. | A longer checksum in the event id can be forged. A digest in the stream key would lose the streams of 0.5.0. |
| New fields of an event id | A second MessagePack value after the origin, which 0.5.0 skips. | A longer array does not parse in 0.5.0. |
| Records of one answer | They merge only with the same tier and choice count. | A digest of both in `answer_id` would bill a stream twice if it moved between 0.5.0 and 0.6.0. |
| Large deltas | Parts of 256 KiB, which a connection encodes only as its socket drains. | Acknowledged parts need a state for incomplete transfers on both sides. |
| A lost prefill's work | Its worker's heartbeats carry its progress, and the gateway adds what it could have computed since. | Messages of their own were built first: one for each chunk, which is 50 for 100,000 tokens, and then one for each 50 ms. |

**What a forged id can still do.** It can claim that the client has no token of a choice. If that choice's lease is gone and another choice's is not, the
choice is sampled again under the same `answer_id`. So a stopped choice now keeps its tokens until the deadline, and an answer that moves drops its former lease.
What remains is a lease that was lost with its worker or to the tenant's memory limit. Rate limits still charge those tokens.

Signing the ids would not help, since the client can send a genuine early one. No node can tell that from an honest client whose connection lost the later chunks.
So a fix must either refuse that honest client or bill it for tokens that it never got. The first needs each choice's start at its siblings' workers, and the
second a count for each sample in the usage records. Neither was built. Instead, [a choice keeps its seed](bugs/forged-event-id-samples-choice-again.md).
`test_an_early_position_does_not_restart_a_choice_that_has_lost_its_lease` is expected to fail.

## Limits

- The simulator has no clients with `n` above 1, and does not run the HTTP layer. [`chaos --resuming-clients`](history-checks.md) and
  `test_no_choice_takes_a_late_token_of_an_earlier_attempt` cover that case.
- The fault seeds do not detect late tokens of an earlier attempt either: with the check of the attempt's number removed from `handle_token_run`, seeds 0 to 599
  all pass. A likely reason is that a consecutive late token equals the right one, since the simulated engine does not sample.
- A probe's reply waits behind large deltas on its connection. On a slow link it can miss `requests.worker_timeout`, and the lease then counts as absent.
- The two designs with extra messages changed the simulator's histories, and each failed one frozen scenario. Seed 6107516 completed 36 of 47 requests after healing,
  where the check needs 38: the role controller added the second prefill worker 6 s later. Of 150 histories with other latencies, 4 had 36 and the others 42 to 46;
  without reports all had 40 to 46. Seed 5505181 completed 40 of 60, which was not examined. Neither weakness was repaired, so another change of timing can show them again.
