# Recovery of background responses

## Problem

In 0.5.0 only a worker's offer of a lease moved a background response to another gateway. A response without a lease was
lost with its gateway: one that waited for flex capacity, an upload, and one whose worker died too. It read as `in_progress`
until a read failed it on the reader's wall clock.

## Design

Only the chosen designs were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Finding lost responses | Each gateway process has a directory of entries and a heartbeat in the store. The others list the heartbeats, and read a directory only when its heartbeat stops. | Recovery on a read does nothing for a batch that is read an hour later. One index of all pending responses makes every gateway list all of them. A heartbeat for each response is a write a second for each. |
| Telling a loss | The heartbeat is unchanged in listings that span 2.5 s of the observer's monotonic clock. | A timestamp needs clocks that agree. |
| A wrong suspicion | It costs work only. Nothing restarts while a worker reports a lease, and a restart takes a claim and sends a fence. | |
| Who is responsible | The process that the last restart or confirmed attachment names. It wrote its entry before that claim. A task that ends without an outcome leaves its entry to its own process. | |
| What a restart needs | `ID.prompt`: the tokenized prompt, the limits and the deletion epoch. | The input alone would need its history, whose turns may be deleted by then. |
| A version that has stopped | `ID.prompt` also has the body without its `input`, so any gateway can prepare the request again. A running gateway releases the response, and its own recovery restarts it. | The whole body stores each document once more. A second path for running gateways would repeat the claim and the generation. |
| A save that is interrupted | The events are written first, and start with the response, from which the turn follows. So the first whole answer in the store wins. | Overwriting the turn races the old gateway's commit and a deletion's tombstone. A turn for each generation needs every follow-up to read each ancestor's response. |
| A drain | It does not wait for a response that has no reader and lacks workers or flex capacity. | Releasing the response earlier leaves it stuck for the rest of the drain, because the heartbeat continues. Leaving every response without a token would repeat long prefills. |
| Clients with tokens of the lost answer | The new answer's sequence numbers are in a range of their own, so such a client gets an error. | Storing tokens before they are sent is a write for each chunk. Keeping the numbers joins two sampled answers. Keeping them if no client has read fails too: a paused gateway can wake and store the first answer while a client reads the second. |
| A reader during the prefill | It probes for a lease that has a token or no gateway, and attaches only then. | Moving the prefill to the new gateway needs every prefill worker to change its gateway too. |
| Events | A gateway keeps the tokens. Each reader has a writer of its own, and so has each save. | The events take about 250 bytes a token. Compressing them needs a state for each response. |

## What remains

- After an earlier turn was deleted, a response can change only to a version that prepares requests alike. It cannot change if it has token ids of another vocabulary.
- A restart claim that never starts its attempt still invalidates the earlier lease. The response then starts again from its prompt.
- A gateway of 0.5.0 cannot resume the stream of an answer that restarted on a real engine.
- A restart is not charged to the tenant's rate limits again.
