# A corrupt reply of a scheduler is reported as a permanent rejection

**Found by** an independent tester (a model) of the pool. Script: the tester's `pool-corrupt-reply-is-rejection.py`.

**Symptom.** A byte of a scheduler's reply changed in transit, and no other scheduler answered. `get` raised `RejectedError`, which says
that a retry does not help, instead of missing. The next `get` hit. It showed with and without TLS.

**Cause.** `Directory::call_scheduler` uses `is_mismatch`, which is true for every `InvalidData`. That includes a frame's failed checksum
and a TLS record's failed authentication.

**Fix.** `is_corruption` recognizes a frame's wrong checksum or length and a TLS record that fails authentication, also during the TLS handshake. The client
treats those like any failed connection.

**Test.** `a_corrupt_reply_of_a_scheduler_is_a_retryable_error` fails without the fix.
`a_changed_tls_record_counts_as_corruption_during_and_after_the_tls_handshake` covers TLS, and the tests of refusals check that none counts as corruption.

**Not changed.** The preamble, TLS record headers and the plaintext start of the TLS handshake have no checksum. A change there can look the same as another
protocol or version.
