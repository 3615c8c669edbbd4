# A test's restarted nodes never served

Found in a CI run: `no_deleted_block_is_served_while_restarted_nodes_load_a_long_log` timed out once, waiting for its gateway.
The nodes' logs were discarded, so the cause is inferred.

The test stops `up` and restarts the nodes at their addresses. `up` reserves those only while it runs, so a parallel test could take
one. Alone in a network namespace, the test passed 60 of 60 runs.

Fix: the test harness reserves the addresses when it has stopped `up`. No assertion changed.

A later search for another cause found none. With six copies of the test and four busy loops in one network namespace, it passed
90 of 90 runs on four cores and 36 of 36 on one, where the slowest took 31 s. A failing test now prints each restarted node's
standard error, and its exit status if it had exited.

**Cost.** None.
