# A worker that was never verified kept a deleted document after the log was lost (K1)

**Found by** the deletion seeds, 4 of 10,000. `deletion-log.md` called a fix impossible, and the checker exempted those documents. There is no script.

**Cause.** A worker erases its blocks when it meets another cluster's log, but one without a cluster id took the new log for the first.

**Fix.** When a worker first gets a cluster id, it drops the blocks that are only in DRAM. It writes nothing before it is
verified, so those are the blocks that it cached meanwhile, and directories of earlier releases stay whole. Schedulers also send
such a worker the accepted records, without the id. The checker's exemption is gone.

**What failed.** The first version dropped every extent that had such a block. The test of adopted directories then lost a document
that was on disk, so only a pinned block now takes its extent with it.

**Test.** `a_worker_drops_what_it_cached_before_it_joined_a_cluster` in `crates/worker/tests/state_machine/deletion.rs`.

**Cost.** A new worker, or one without `--data-dir`, that starts without a majority loses its cache when the majority returns.
