# A node aborted at the first log line that it could not write

Found by an independent tester (a model), area: operator's tools. Script:
`crashes-and-hangs/operator-failed-log-write-aborts-node.py`.

With a full volume or a closed pipe, 8 of 8 nodes aborted within 3 s. A pipe that nobody read blocked the thread that
logged.

Cause: `tracing_subscriber` reports a failed write with `eprintln!` to the same descriptor, which panics. `up`, `bench`
and `chaos` used `eprintln!` themselves, and `up --restart` stopped the cluster if it could not rewrite `cluster.json`.

Fix: one thread writes standard error from a bounded queue (`src/log_output.rs`), and lines that fail or do not fit are
counted and dropped. Panic messages take the same path, so a blocked pipe cannot keep a panicked process alive.
`tracing-appender` was not used, because its guard prints when its flush times out.

Tests: `tests/log_output.rs`; all three fail without the fix. Cost: one thread in each process, up to 1 s at exit if the
pipe is blocked, and SIGKILL can lose the lines that are still queued.
