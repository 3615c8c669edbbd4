# A corrupt reply of a scheduler is reported as a permanent rejection (open)

**Found by** an independent tester (a model) of the pool. Script: the tester's `pool-corrupt-reply-is-rejection.py`.

**Symptom.** A byte of a scheduler's reply changed in transit, and no other scheduler answered. `get` raised `RejectedError`, which says
that a retry does not help, instead of missing. The next `get` hit. It showed with and without TLS.

**Cause.** `Directory::call_scheduler` uses `is_mismatch`, which is true for every `InvalidData`. That includes a frame's failed checksum
and a TLS record's failed authentication.

**Fix.** None has been tried. Those two need an error kind of their own, and the dialer's TLS handshake must keep it. A corrupt preamble or
certificate would still look like another protocol version or authority.

**Test.** `a_corrupt_reply_of_a_scheduler_is_a_retryable_error`, which is expected to fail. It has no TLS.
