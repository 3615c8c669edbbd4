# A test's call succeeded although its schedulers were paused

`test_ctrl_c_ends_a_blocked_call[connect-roles3]` failed once, on one core of a busy machine.

**Cause.** By reading: `pause_processes` returned after it had sent SIGSTOP, but a process runs until one of its threads handles the signal.

**Fix.** It waits until every thread has stopped.

**Cost.** None.
