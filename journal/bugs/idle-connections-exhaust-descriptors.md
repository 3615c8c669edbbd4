# A pool client's idle connections exhausted its descriptors (L23)

**Found by** an independent tester (a model) who read the client. Another model reproduced it. There is no script.

**Symptom.** With a descriptor limit of 1,024, `thread_count=32` and 36 workers, 4,065 of 12,000 small puts from 32 threads failed with
"Too many open files". The application could then open no file. By default, a client on 16 cores has two sets of 16 threads, and so the same bound.

**Cause.** Each thread kept up to 32 idle connections, whatever the limit.

**Fix.** A connection whose descriptor is in the last quarter of the limit is closed after its request, unless its thread has no other.
[The reserve is now smaller while few connections are idle.](backup-scarce-descriptors-reconnect-each-call.md)
That covers all clients of a process, and a worker's fetch connections. A fixed share of the limit for each thread was not built: it would
close connections while descriptors are plentiful, and their handshakes count toward a worker's rate limit.

**Test.** `idle_connections_leave_descriptors_for_the_application`, which fails with that error without the fix.

**Cost.** One `getrlimit` for a request whose thread has other idle connections. Near the limit, requests need new handshakes. Not measured.
