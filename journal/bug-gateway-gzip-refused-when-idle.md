# An idle cluster refused a long gzip prompt

Found by an independent tester (a model) of the gateway. Script: `other-promises/gateway-gzip-refused-when-idle.py`.

**Symptom.** A million token ids in gzip, with a deadline too short for credit, always got 429 `gateway_overload`.

**Cause.** The end of the body waited in the socket while the gateway inflated and scanned its start. That wait counted
toward the cutoff of 30 ms.

**Fix.** Such a request is decided on an estimate while its body is decoded; see `bug-slow-body-refused-late.md`. The first fix
moved the cutoff by the decoding time, which made refusals late.

**Test.** `a_gzip_body_that_takes_longer_than_the_cutoff_to_decode_reaches_a_scheduler`.

**Cost.** See that file.
