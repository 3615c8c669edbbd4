# A writer's own fence may have erased a confirmed response

**Found by** an independent tester (a model), area: the history of requests. It was seen once, and did not repeat in 20 more pauses.

**Symptom.** SeaweedFS 4.18 was paused for 6 s during a save. The client got 200 after 8.8 s, and every later read gave 404. The server
had logged an expired lock on that object.

**Likely cause.** The writer sends a tombstone when its commit is slow, and reported the commit without waiting for that. If the server
accepts both conditional writes, the tombstone replaces the response.

**Fix.** A writer that has sent its fence waits for it too. If both writes succeeded, it reports what it then reads.

**Test.** `a_commit_is_not_reported_if_the_server_accepts_its_fence_too`.

**Cost.** A save that has taken three quarters of its timeout waits for one more reply.
