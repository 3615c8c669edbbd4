# An idle cluster refused a long gzip prompt

Found by an independent tester (a model) of the gateway. Script: `other-promises/gateway-gzip-refused-when-idle.py`.

**Symptom.** A million token ids in gzip, with a deadline too short for credit, always got 429 `gateway_overload`.

**Cause.** The end of the body waited in the socket while the gateway inflated and scanned its start. That wait counted
toward the cutoff of 30 ms.

**Fix.** The gateway measures the time that it spends on a request's own body, and moves the cutoff by that time once
the request is over 15 ms old. The deadline and `x-refused-after-ms` still count from the last byte.

**Test.** `a_gzip_body_that_takes_longer_than_the_cutoff_to_decode_reaches_a_scheduler`.

**Cost.** A refusal of such a body comes up to 15 ms after its decoding, which can itself take over 50 ms.
`x-admitted-after-ms` omits the extension. See `slow-body-refused-late.md`.
