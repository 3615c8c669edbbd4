# A pool client connected for each call although 200 descriptors were free

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `backup-scarce-descriptors-reconnect-each-call.py`.

**Symptom.** With a limit of 1,024 descriptors, 800 open files and four workers, the tester's 41,008 gets opened 41,061 connections. 0.3.0 opened 50.

**Cause.** [An earlier fix](idle-connections-exhaust-descriptors.md) left the last quarter of the limit to the application, however few
connections were idle.

**Fix.** The reserve is 32 descriptors and one more for each idle connection of the process, up to that quarter. So idle connections take less than half of
what the application has left in it, and from 224 idle connections under that limit the rule is as before. A smaller fixed reserve was not built:
it would leave less to the application in a large fleet. A client that needs more connections than fit still connects again.

**Checked again** with a new script of the same name, because one later run had still opened 10,050 connections. With 800 open files, 10,000 gets opened 10 to 18 connections
with 3 or 8 threads. With 16 threads, the default on 16 cores, they opened 653 to 8,995: the client's event loops take 128 descriptors, which leaves 88, and it would keep 80 connections.
That is the limit above, and every get hit. Sharing idle connections among the threads would raise it, and was not built.
Expected failure: `connections_that_fit_in_the_free_descriptors_are_kept`.

**Left open.** A later review found no small fix, and built none of these. Every call still succeeds, so the bug costs only time.

- Keeping all 80 connections leaves the application 8 of 88 descriptors, which is the earlier bug again.
- A thread could take another thread's idle connection. Moving it to its event loop duplicates the descriptor, and the duplicate gets the lowest free number,
  which is in the reserve, so the connection is closed after one call. Exempting moved connections removes the reserve's bound, because each thread that loses
  its last connection keeps a new one. Sharing thus needs another measure of scarcity.
- Creating the bulk threads' event loops at their first use frees 64 descriptors, which keeps 60 of the 80 connections. A large call could then fail for lack of descriptors.

A smaller `thread_count` or a higher descriptor limit avoids it.

**Test.** The second part of `idle_connections_leave_descriptors_for_the_application`.

**Cost.** Two atomic additions for each request. Not measured.
