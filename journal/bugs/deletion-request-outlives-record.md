# A request that outlived its deletion record cached the document again

**Found by** an independent tester (a model), in the area of deletions. Script: `deletions/deletion-request-outlives-record.py`.

**How it showed.** A salt was deleted with a 200 while one of its requests ran. After `pool.max_idle_age` the request stored
its answer's blocks, and after a move its whole prompt, and a later request hit them.

**Cause.** A salt's epoch is a digest of its retained records, so it returns to its old value when the log drops them.
`is_covered` also exempted every block of a scope whose epoch was 0.

## Options

A bounded log cannot tell a salt that was deleted long ago from one that never was. So either the keys of salts that
were never deleted change too, or the deleted salt's keys return and something else must keep old work away from them.

| Option | Verdict |
| --- | --- |
| Keep a digest for each deleted salt | Unbounded. Not built. |
| Fold dropped records into the tenant's digest | Each truncation would empty the cache of all the tenant's salts, and nodes of 0.3.0 would compute other keys. Not built. |
| Truncate only when no older request runs | A paused gateway would hold the log for ever, and an engine's cache has no expiry. Not built. |
| **Work carries the log position at which it took its epoch** | Chosen. Keys and files stay as in 0.3.0. The pair of a key and a position never becomes valid again. |

## Fix

`LogView::is_obsolete` says whether a deletion that a position lacks may cover an owner. The gateway checks it before each
attempt, the scheduler before a plan, and the worker before a reservation and before it stores an answer's block. An obsolete
request continues under a random epoch, which no other request has and which every worker counts as covered. When a truncation
would uncover an attempt that has no first token yet, the worker returns it to the gateway and hides the blocks that are still pinned.

**Tests.** `an_answer_that_outlives_its_deletion_record_stores_nothing` and `a_prefill_that_outlives_its_deletion_record_returns_to_its_gateway`
in `crates/worker/tests/state_machine/deletion.rs`, and `a_covered_request_moves_under_private_keys_even_after_its_record_is_dropped`
in `crates/gateway/src/requests/tests/epochs.rs`. The store's test of the format 2 fixture wrote blocks under an epoch whose
record its store lacked. It now gives the store that record, and compares the same bytes.

## Cost

- Plan requests and reservations carry the position: two integers for each scheduler process that has accepted a deletion. Not measured.
- A salted request that runs for longer than `pool.max_idle_age`, while any record is added and dropped, counts as covered. Its later blocks are not cached, and a move recomputes its prompt.
- A gateway of 0.3.0 sends no position, so its requests can still store a prompt again when they move.
