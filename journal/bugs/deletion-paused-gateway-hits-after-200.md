# A gateway that was behind admitted requests under an old epoch

**Found by** an independent tester (a model), in the area of deletions. Script: `deletions/deletion-paused-gateway-hits-after-200.py`.

**How it showed.** A gateway was paused during a deletion's 200. Just after it resumed, a new request shared the blocks that a covered request was computing again.

**Cause.** A 200 waits only 3 s for other gateways, and neither schedulers nor workers checked a request's epoch.

**Fix.** Both compare the request's log position with their own log (`deletion-request-outlives-record.md`), and answer `ObsoleteEpoch`.
The gateway plans the request again under a random epoch. A position that lacks only deletions of other scopes passes,
so a stream of deletions costs other requests nothing. Refusing the request was not chosen, because it can be served correctly.

**Tests.** `a_request_under_an_obsolete_epoch_gets_no_plan` in `crates/scheduler/tests/deletion_fence.rs`,
`a_reservation_is_rejected_if_its_keys_may_name_deleted_blocks` in `crates/worker/tests/state_machine/deletion.rs`, and
`a_request_whose_epoch_another_node_rejects_is_served_under_private_keys` in `crates/gateway/src/requests/tests/epochs.rs`.

**Cost.** Such a request takes one more round trip, hits nothing and is not cached. Only gateways that send a position get the new message.
