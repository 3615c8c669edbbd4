# A body that was slow to decode was refused late (K19)

**Found by** a model that compared `docs/promises.md` with that of 0.3.0. There is no script.

**Symptom.** Send a million ten-digit ids in gzip, with `x-request-timeout-ms: 2000`, to an idle cluster. The 429 came 70 to 84 ms after the
client's last write. The promise had been reworded to allow that.

**Cause.** A request could be decided only after its whole body was decoded, and `bug-gateway-gzip-refused-when-idle.md` moved the cutoff
by the decoding time. Over HTTP/1.1, the time for inflating the last frame was not counted at all.

**Fix.** The cutoff no longer moves. Once a body's input is 25 ms old, and over 1 MiB was decoded since the gateway last kept up with it,
the gateway decides on an estimate: the tokens so far, extrapolated to the declared length. The options may follow the prompt, so the estimate has
neither `max_tokens` nor a salt, and so no keys. A scheduler plans it as uncached. If the deadline is too short for that, credit admits it. A refusal ends the decoding. An
admitted estimate is replaced by the request, or expires after 700 ms, so that a stalled upload holds nothing.

The first version took credit before it asked a scheduler, and booked nothing. In two of four runs of the control of `other-promises/gateway-estimate-admits-too-much.py`,
it admitted one document too many, and 16 of another tenant's 32 requests were refused.

Not built:

- Only asking the scheduler. An idle cluster would refuse a cached prompt whose deadline is shorter than a cold prefill.
- Always admitting after the cutoff. Padding a body would bypass admission.
- A smaller receive buffer. The wait would only move to the client's socket.

**Measured** on a busy machine, with the release build of bf89039 and an optimized debug build of the fix. Bursts were run as in
`bug-gzip-burst-refused-late.md`, three of each kind.

| Case | Before | After |
| --- | --- | --- |
| The request above, 4 times | 70 to 84 ms | 0 to 25 ms |
| 12 bodies of 5.8 MB over HTTP/1.1: late refusals, slowest | 30, 119 ms | 10, 78 ms |
| The same with TLS | 26, 107 ms | 0, 15 ms |
| 100 of 350 KB in gzip over HTTP/1.1 | 14, 56 ms | 13, 61 ms |
| 300 of 350 KB over HTTP/2 | 41, 58 ms | 63, 79 ms |

The last two rows do not reach the new code. The cached prompt, with a salt after it and a deadline of 10 s, is still served in 0.2 s.

**Tests.** `large_bodies_are_refused_at_their_cutoff_without_decoding_the_rest`, `credit_admits_an_estimate_without_keys_despite_its_deadline_but_not_in_overload` and
`a_request_whose_estimate_was_admitted_is_not_refused_after_its_cutoff`. Each failed with its part of the fix turned off.

**Cost.** Such a request can be admitted with a deadline that it cannot meet, and then gets a 504 in place of a late 429. On a busy fleet, it can be refused
although its prompt is cached. `status --request` does not show the scheduler's decision on the estimate, which has another id, and `x-admitted-after-ms` is the
time at which the request replaced it. Each frame of a body takes one more uncontended lock.
An estimate holds its booking while the body is decoded, even if the prompt proves too long. Under the inputs of `bug-gateway-combined-inputs-memory.md` for 25 s, another
tenant got 8 and 13 refusals for `prefill_overload` in about 155 requests, against 1 and 0 before.

**Open.** Each body whose headers were accepted is decoded for up to 1 MiB beyond its cutoff, so many smaller ones still end late. A lower threshold would decide
ordinary prompts without their keys after every short stall. `the_decoding_of_a_burst_after_its_cutoff_is_bounded` counts that work, and is expected to fail.
By reading, a body that exhausts `gateway.body_memory_limit` while it is decoded gets its 429 only then, even after its estimate was admitted.
