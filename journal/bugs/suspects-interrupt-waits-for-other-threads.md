# Ctrl-C waited for other threads' pool calls

**Found by** an independent tester (a model) in the area of suspected bugs. Script: `suspects-interrupt-waits-for-other-threads.py`.

**Symptom.** While two threads read from paused workers, the main thread's call raised `KeyboardInterrupt` 14 s after
SIGINT.

**Cause.** A call's jobs ran in a `rayon` scope, which returns only after each queued job has got a thread.

**Fix.** A job waits in a slot that the caller can empty. An interrupt waits only for the jobs that have started, and it
has cancelled those. A semaphore before the queue would have needed no `unsafe`, but adds a thread switch to each call
when callers outnumber threads.

**Tests.** `an_interrupt_ends_a_call_while_another_occupies_every_thread`.

**Cost.** One more allocation for each job.
