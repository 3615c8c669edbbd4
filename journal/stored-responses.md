# Stored responses

## Problem

Every follow-up resent its document, up to 820 KB in a load like `rated`. Unlike blocks, that text cannot be recomputed, so it
cannot live in the pool. Gateways keep it in a directory or in S3, through `object_store`. Of the designs below, only the chosen ones were built.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Reading a chain | A turn lists 64 ancestors, so turn 50 takes two round trips. | Parent pointers take 50. Listing the conversation grows with its branches, and one document may have thousands of questions. |
| Objects | A turn and a response | With one, each follow-up would read every earlier copy of `instructions` and `tools`. |
| A cache in the gateway | None | A deletion through another gateway would have to invalidate it. |
| When to write | After the last token, before the last event | An earlier write frees memory sooner, but a refused request would leave text whose id no client knows. |
| Expiry | Whole conversations, through markers by hour | A scan reads the whole bucket. S3 lifecycle rules would remove a live response's ancestors. |
| Admission | The id has the prompt's length and the history's size. | Waiting for the read makes refusals late. |
| `cache_salt` | A follow-up must repeat it. | Admission needs the scope before the read, and without the salt a deletion would miss the follow-up's blocks. |

The local back end syncs nothing by default. With `with_fsync` it syncs writes but not deletions, so a deletion writes an
empty object. It also hides the files of interrupted writes from listings; 19 kills of gateways left two, and expiry now removes them.

A follow-up that waits for a dead store would hold reservations that other requests need. So a read may take only 2 s, and once a probe
has waited 250 ms, follow-ups are refused without an estimate.

## One commit point

Release 0.5.0 wrote the turn and the response at once, and each reader checked one of them.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The commit of a write | The response, written last. Every reader checks it and the turn. | "Both exist" saves one sequential write, but after a stall of the store both writes land, although the stream has failed. |
| The commit of a deletion | The turn's tombstone, which later turns need too. A repeated deletion erases the rest. | With the response's first, `GET` would say 404 while a later turn could still use the text. A read that completed the deletion also erased a response whose turn a restore had not yet written. |
| The exact expiry | In the turn's header, with an upper bound in the id | The object's modification time plus the present retention: one gateway with a wrong setting would remove everything. A field in the id: gateways of 0.5.0 would reject it. |
| Temporary files | Create, check for a tombstone, then write | `O_TMPFILE` leaves no name, but NFS lacks it. |
| Tenants' shares | One waiter for each tenant in the queue of permits | A fixed share would idle the store for a lone tenant. |

## A commit whose result is unknown

If the last write times out, the gateway cannot know whether it will land. No protocol lets it say "failed" correctly in that case: an
execution in which the write has landed and only its reply is lost looks the same to the gateway, and looks like a confirmed save to every reader.
A time limit inside the object, checked against the store's own timestamp, fails on the same pair of executions. So the stream must be able to say "unknown".

| Question | Chosen | Rejected |
| --- | --- | --- |
| Telling the client | An `error` event without `response.failed`, as a background stream already had | A new error code is unknown to clients' retry rules. A broken connection is no outcome. |
| Keeping that case rare | The turn and the commit are separate calls, so a failure before the commit is a known one. After an error, or three quarters of its time, the writer races its commit with a create-only tombstone. | Erasing a response that has landed late: a reader may have seen it. |
| Making a 404 final | A reader that finds a turn and no response waits for the writer's whole timeout, 10 s on its own monotonic clock, and then creates the same tombstone. | Only the writer's tombstone: it may be dead, or cut off while the reader is not. A wait of 1 s was built first, and [failed slow saves](bugs/review-data-polling-fails-slow-save.md). A fence at the id's deadline: a fast wall clock would fail the response. |
| No turn yet | Until the id's deadline the reader waits, and then gives a retryable error. A stream that ends without a commit writes the tombstone, so its 404 comes at once. | A 404 [was not final](bugs/review-data-404-after-broken-connection-is-not-final.md). A fence would let a read fail the response. A record of each response in progress would add writes before every first event. |

A read during a restore can write that tombstone too, if the turn is restored over 10 s before the response. It erases nothing, and the restore overwrites it.
The writer's own fence also erases the turn, which a gateway of 0.5.0 would continue without a look at the response.

## Checksums

Release 0.5.0 serves `ID.response` and `ID.events` as they are, also during a rolling upgrade.

| Option | Result |
| --- | --- |
| A header, as in a turn | 0.5.0 would send it to clients. |
| A further JSON field | 0.5.0 would show it, and a read would differ from the stream's last event. |
| In the turn's header | A failed or cancelled response has no turn, and a repeated save has another `completed_at`. |
| A separate object | It is not atomic with the commit, and its loss looks like a response of 0.5.0. |
| 128 spaces and tabs after the JSON (chosen) | Valid JSON and a valid line of an event. The response also has its events' checksum, so events that are cut between two events fail too. |

## Measurements

`benchmarks/conversation_load.py --seconds 40`, 60 requests/s, 8+12 workers at one byte a token, three gateways, a local directory. Everything
ran on three cores of a busy machine, in the development profile. Each cell is stored / resent.

| Seed | Follow-ups: hits | p50 TTFT, ms | p99 | Turn 50: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | 98.59% / 98.59% | 65 / 65 | 182 / 193 | 62 / 60 | 158 / 120 |
| 2 | 98.64% / 98.68% | 69 / 70 | 873 / 893 | 73 / 68 | 1,085 / 1,080 |
| 3 | 98.58% / 98.68% | 66 / 64 | 638 / 706 | 77 / 77 | 732 / 795 |

Every follow-up was good, and no stored one sent over 1,439 bytes. Turn 50 has under 200 samples a run, too few for a p99. A first run of
seed 2 stopped in its setup, on an error that the script did not yet print. 1,813 further such turns had none.

Seeds 11 to 13 ran for 110 s, each on four otherwise idle cores. Every stored follow-up was good and sent at most 1,486 bytes. Storing changed the follow-ups' p99 by
-7, +8 and -236 ms. At turn 50 it added 7 to 8 ms to the median, and 15, 90 and 706 ms to the p99, against a target of 30. That p99 is the fifth slowest of about 470 requests,
and that of resent follow-ups varied from 206 to 825 ms, so the runs cannot tell the store's cost from prefill queues.

So turn 50 is now sent in both forms on the same conversations. Sent at the same instant, the stored one always queued behind its twin, and was 22 to 32 ms later at the median.
With 50 ms between them, on 14 idle cores with seeds 40 to 42, storing added 3 to 5 ms to the median, and -17, -4 and -9 ms to the p99 of 700 pairs. The other follow-ups are
not paired; their p99 changed by +142, +12 and +6 ms. In that first run the machine's CPUs waited 85 s for its host.

For 50 s, 40 clients branched conversations while nodes were killed 30 times and paused 10 times. After a restart of the cluster, all 9,780
completed responses were readable, hidden from another tenant, and equal to the answer for the resent conversation.

A wrong lead: the second write to a new SeaweedFS server timed out. `boto3` alone shows the same stall of 13 to 19 s.

## Bugs

**A continued message became two.** A turn stores the assistant's start and the answer as separate items, and a follow-up rendered each as
a message: 91 tokens instead of 73, and another answer. An assistant's message now joins an unfinished one before it. A flag in the turn's
header would not have fixed the same items when a client resends them.

**Concurrent deletions failed.** With two of one response, 0.5% got a 502: the back end's automatic cleanup removed the directory that the
other call still used. Only expiry removes directories now.

**A response in progress could not be deleted.** It got a 404, and was stored afterwards. [Stream leases](stream-leases.md) has the fix.

**Follow-ups with a slow store were priced as uncached.** With a mock S3, 8+12 workers and 54 requests/s, 100% completed at a latency of 0 ms, 99.7% at 25,
98.8% at 60, and 94.5 and 95.3% at 100. A chain of 2 KB does not fit into an id, and a table of chains in the scheduler would take gigabytes. So the id has
the first block's key, and the scheduler assumes that its holders have the whole previous prompt. That is too optimistic if only a shared start is cached.

**Choices were priced as uncached.** They were submitted as estimates, only because those wait before they start. They are now held with their real keys.

## Open

- The store has no metrics of its own.
