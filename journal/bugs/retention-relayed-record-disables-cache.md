# After a restore, a restarted gateway never hit the cache

Found by an independent tester (a model) of retention. Script: `finds/retention-relayed-record-disables-cache.py`.

Schedulers and workers are restored from a backup that precedes a tenant's deletion, while the gateway keeps running. The
operator confirms the roster and repeats the deletion. After the gateway's restart, none of 8 repeated prompts hit, and a worker's
restart made the roster unconfirmed again.

**Cause.** The gateway relayed the lost record to the workers after their verification. Schedulers pulled only from workers, so
they and the restarted gateway had another epoch than the workers.

**Fix.** Commit 3c9a2ca, which the tester's build lacked, makes schedulers pull from gateways too. The script passes with it.

**Test.** Every deletion seed now ends by restarting each gateway with probability 1/2, and requires a hit for every tenant and salt
through every gateway (`crates/sim/src/deletion/caching.rs`). Seeds 0..150 pass without the fix, so
`a_restarted_gateway_hits_after_a_restore_of_all_other_nodes` runs that check after this exact restore.

**Cost.** A seed takes about 60 ms of CPU time.
