# For 1 s after its put, a pool client of 0.3.0 can read a deleted value (open)

**Found by** two independent testers (models), as what remains of [a client's reads of its own puts](census-own-put-read-after-202.md)
and of [puts on a worker that lacks a deletion](verify-put-on-worker-that-lacks-deletion.md). Their scripts are named there.

**Symptom.** A deletion gets 202, and one worker lacks it. A client of 0.3.0 whose put on that worker ended less than 1 s ago gets the key's deleted value,
although its scheduler has the deletion.

**Cause.** That client's `locate_values` lists the workers of its recent puts before it asks the scheduler, and then only adds the answer's holders.

**Why upgraded nodes do not fix it.** These options were judged from the source of 0.3.0. None was built.

| Option | Why not |
| --- | --- |
| The scheduler withdraws the holder | An answer cannot remove one. "Not ready", a timeout and a closed connection leave it too. Only `Rejected` stops the get, and callers take that for a wrong API key. |
| The worker refuses the get | A `Get` has only keys. A worker whose input is delayed has received the same bytes whether or not there was a deletion, so it would have to ask a majority of the schedulers before each get. A worker of 0.3.0 would not. |
| A put replaces the key's bytes | A put just before the deletion is still read after it. A worker of 0.3.0 keeps the old bytes. |
| No put is placed on a worker that lacks a deletion | A put that was placed before the deletion can end after it, as in the test. After a salt's deletion, every put of the tenant would fail while all workers run 0.3.0. |
| The 202 waits 1 s | The second starts when the put ends, and the client's `timeout` sets how late that can be. |

So no change of the nodes covers a worker of 0.3.0, and the only one that covers an upgraded worker adds a quorum round to each get, and makes all gets
misses while a majority is down. The fix is to upgrade the client. After a 200 no worker has the value.

**Test.** The expected failure `a_put_after_a_deletion_does_not_expose_the_deleted_value` sends that client's requests to real processes, with a
worker whose other connections pass through proxies.
