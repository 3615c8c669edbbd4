# An unverified worker adopted deleted blocks from a leaving one

**Found by** deletion seeds 4213 and 9720 at 3fa2ac1, without this fix. It was not reproduced on real processes.

**How it showed.** Two workers and one scheduler were cut off during a 202. One worker reconnected to that scheduler, and so hid its
blocks. The other was decommissioned, and the first took its deleted document and served it.

**Cause.** A receiver compared an offer only with its own log, even while that was unverified.

**Fix.** An unverified worker declines offers, which go to another worker or are repeated.

**Test.** `a_worker_adopts_no_blocks_before_its_log_is_verified` in `crates/worker/tests/state_machine/deletion.rs`.

**Cost.** If every receiver is unverified, a decommission waits for a majority of the schedulers.
