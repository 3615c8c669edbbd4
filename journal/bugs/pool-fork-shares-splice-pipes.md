# A forked child shared its parent's splice pipes

Found by an independent tester (a model) of the pool clients. Script:
`crashes-and-hangs/pool-fork-shares-splice-pipes.py`.

Two thirds of the puts of both processes failed their checksums.

**Cause.** The idle pipes are a static, whose descriptors a child inherits.

**Fix.** The list records its process id, and another process abandons it. It is taken with `try_lock`, since a child
may inherit a held lock.

**Rejected.** Pipes for each thread could together exceed a user's limit on pipe memory.

**Test.** `tests/engines/test_pool_client.py`: `test_a_forked_child_puts_values_beside_its_parent`.

**Cost.** Two `getpid` calls for each spliced send, and a new pipe when the lock is contended.
