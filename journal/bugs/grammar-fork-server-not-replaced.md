# Grammars failed after their fork server was killed

**Found by** a model that compiled the known bugs from the documents. There is no script.

**Symptom.** Every validation that needed a new process raised `ConnectionError`. With a validation still running, it waited
instead, because that process held the server's socket.

**Cause.** The fork server was started once, since a later fork can inherit a lock that a thread holds.

**Fix.** A failed send starts another fork server, and validations close its socket. A server that hangs in its first validation
ends after 120 s, and is replaced in turn.

**Test.** `test_validation_continues_after_its_fork_server_is_killed` uses real processes, and was an expected failure.

**Cost.** None.
