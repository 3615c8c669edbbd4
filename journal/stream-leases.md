# Stream leases

## Problem

A killed gateway broke all of its streams, 50 of 50 with OpenAI's client. Only the Rust client could continue, by sending the prompt and its
tokens as a new request. A stock client has text, not tokens, and `starting_after=N` says only how many events it has. With sampling, a second
attempt gives other tokens, so the first ones must survive somewhere.

## Design

Only the chosen designs were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who keeps the tokens | The decode worker, which has them anyway. It costs one message a stream. | The store needs a write before each chunk, and chats have no store. A second gateway doubles the token traffic. |
| Finding the worker | Ask all workers, in one batch every 10 ms. | `starting_after` has no room for an address. Schedulers know no finished answers, and may be down. |
| The attempt's id | An attachment renames it, so the old gateway's `Release` finds nothing. | Reusing the id lets a forged event id collide with another tenant's request. |
| A second reader | It takes the answer over. | Observers would each have to follow migrations and poll the store for the end. |
| Sequence numbers | One event a token, and the new gateway writes the answer again from its start. | Recording the batching needs a round trip for each chunk. |
| No client returns | The worker offers the answer to one gateway after another. | Listing pending responses in the store does not tell which have lost their gateway. |
| One outcome | Objects are created only if absent. A deletion leaves empty ones. | A marker before the first event adds a write to every stored stream's first token. |

**Stale leases.** A worker that was paused wakes with a lease whose answer has since moved, and sampled other tokens. An event id has a hash of the
client's tokens, so such a lease does not match. `starting_after` has none. So each attachment and each further attempt of a background response
first creates the object `claim-N` for the next fencing token. Attachments may follow each other, but none may cross a restart.

The restart is claimed only once workers have accepted the new attempt. Claimed at the loss of the worker, it would let a gateway that is cut off from
the fleet, but not from the store, invalidate the only lease without being able to continue.

For chats there is no store, so the new gateway sends a fence to every worker. That stops the old gateway unless it has workers of its own.

**Tombstones.** Any well-formed id of the caller's tenant can be deleted, which leaves a few empty objects. That is no more than a stored response of
one token costs. A checksum of the tenant in the id keeps the 404 for other tenants.

## Measurements

`benchmarks/streams/stream_faults.py`, 8+12 workers, 60 requests/s, 19 faults of gateways in 95 s. Each run had 6 cores for its cluster and clients, and a release build without LTO.

| Seed | Resumed streams | Stall of chats: p50 / p99, ms | Of background responses | Prefill beyond the answers' uncached tokens |
| --- | --- | --- | --- | --- |
| 11 | 4,605 | 191 / 422 | 195 / 463 | 3.6% |
| 12 | 4,489 | 218 / 458 | 210 / 413 | 4.0% |
| 13 | 4,509 | 183 / 614 | 183 / 644 | 4.1% |

Every stream with text completed, and the checker found no violation. Seed 13 misses the target of 500 ms. The median is 10 to 15 ms at 8 requests/s, so the burst
of about 300 reconnects is the likely cause; it was not profiled. The excess prefill was not attributed. It includes the requests that a fault interrupted before
their first token. About 8% of the new requests were refused, and 0.4% failed without a token.

On 18 idle cores with six client processes, seeds 40 to 42 resumed 5,106, 5,135 and 5,073 streams, with p99 stalls of 214, 162 and 134 ms in the slower kind. So the
earlier stalls were CPU starvation. A new counter showed that answers which had begun took 0.10, 0.18 and 0.11% of the prefill, 27 to 47 tokens for each resumed stream.
That fits the tails of answers that a waking gateway moves before it learns that it is superseded; single requests were not traced.

With SeaweedFS, 2+3 workers and 20 faults, among them two kills of the store, all 290 responses survived a kill of every node. 30 background clients gave up after their 20 connections.

## Bugs

**An empty comment crashes OpenAI's client after an event id.** Its decoder keeps the last id, and then takes `:` and an empty line for an event without
data. This was found by reading it. The comment now has no empty line.

**A planted bug went undetected.** The simulator granted every claim, and its checker stayed silent. Its clients never left a gateway that was cut off but
still answered, and every fourth stream was a background response, so with two gateways all were on the healthy one. Background clients now leave an
unhealthy gateway, and the period is five.

**A reader's disconnect lost a background response.** The attachment ran in the connection's future. Dropped after the worker's reply, it released the lease, although the old
gateway was already superseded: up to 11 of 100 responses failed. Dropped after its claim, it left one that kept the old gateway from restarting. It now runs in its own task.

**An attachment that failed after its claim blocked every restart.** The loss of the worker during an attachment was enough, or a store that took over 3 s. Nobody could tell
whether the claimant had sent tokens. It now creates `claim-N-result` before the first one, and a restart overtakes the claim by creating that object first. This adds a write to
each resumption. Claiming only after the worker's reply would not, but leaves holes in the tokens when the gateway dies in between. The simulator's store still refuses such restarts.

**An attachment during the prefill reported the whole prompt as cached.** The first lease had the count from before any worker had reported. It now has the plan's.

**A cancelled response could be continued.** A disconnect stopped the cancellation after its first write, and the answer's gateway then stored its turn. Operations on
stored responses now outlive their connection, and a follow-up of a background response also reads its outcome.

**Smaller ones.** Two gateways that finished one answer each streamed their own `completed_at`, so the last event now has the stored bytes. With `n` over 1, an early choice's
lease expired while others ran. A starting gateway gave a 404 for models whose workers it had not reached.

**Choices were lost when their first connection was still open.** The first attachment superseded the old gateway, which released the other choices before they were found.
A released choice now stops and keeps its tokens.

**The checker took a valid restart for a duplicate (seed 21000555).** A client's attachment waited in a paused gateway, and the client attached elsewhere. The first then attached with
a later fencing token, and so owned the answer. The checker had ordered attachments by when the client sent them. It now counts an abandoned request's own attachment.

**A run without faults reported failures without admission (seed 21005187).** Simulated clients kept their tokens only in runs with faults, but one with a lease also leaves a gateway that is
unhealthy without any. It then could not continue after a failed attachment. They now keep them whenever they have a lease.
