# A body that was slow to decode was refused late (K19)

**Found by** a model that compared `docs/promises.md` with that of 0.3.0. There is no script.

**Symptom.** Send a million ten-digit ids in gzip, with `x-request-timeout-ms: 2000`, to an idle cluster. The 429 came 70 to 84 ms after the
client's last write. The promise had been reworded to allow that.

**Cause.** A request could be decided only after its whole body was decoded, and `gateway-gzip-refused-when-idle.md` moved the cutoff
by the decoding time. Over HTTP/1.1, the time for inflating the last frame was not counted at all.

**Status: open.** P3 keeps its wording. One part is fixed: `x-refused-after-ms` and the deadline include the time for inflating the last frame.

**Tried and reverted.** Once a body's input was 25 ms old, with over 1 MiB decoded, the gateway submitted an estimate: an uncached prompt of the
extrapolated length, with one output token. A refusal ended the decoding, and an admission stood for the request. The refusal above then took 0 to 25 ms,
and the late refusals in bursts of 12 bodies of 5.8 MB fell from 30 to 10. But the estimate caused worse bugs:

- It counted as demand, which moved workers and refused other requests (`refill-gzip-estimate-inflates-prefill-demand.md`).
- An idle cluster refused feasible deadlines, and answered infeasible ones with 504 (`refill-gzip-deadline-misjudged.md`).
- It held a booking for a body that proved invalid. Under the inputs of `gateway-combined-inputs-memory.md` for 25 s, another
  tenant got 8 and 13 `prefill_overload` in about 155 requests, against 1 and 0 without it. That load was not repeated after the revert.
  `an_invalid_gzip_body_submits_no_estimate` fails with the estimate.
- By reading, a busy fleet refused a cached prompt, and the estimate had neither the request's priority nor its resumption.

Not built:

- Keys for the decoded part. `cache_salt`, `max_tokens` and `priority` may follow the prompt, and a cached start says nothing of the rest.
  The deadline would still be misjudged.
- An estimate that books nothing. A first version took credit only. In two of four runs of the control of
  `other-promises/gateway-estimate-admits-too-much.py`, it admitted one document too many, and 16 of another tenant's 32 requests were refused.
- Always admitting after the cutoff. Padding a body would bypass admission.
- A smaller receive buffer. The wait would only move to the client's socket.

**Body memory.** A body that exhausts `gateway.body_memory_limit` gets its 429 only when the decoded bytes reach the limit. A gzip body does not
declare that size in advance. Reserving `gateway.max_body_size` for each would refuse ordinary concurrent requests.

**Tests**, all expected to fail: `large_bodies_are_refused_at_their_cutoff_without_decoding_the_rest`, `the_decoding_of_a_burst_after_its_cutoff_is_bounded`
and `a_body_that_exhausts_the_body_memory_is_refused_within_50_milliseconds`.

**Cost.** The revert brings the late refusals back. Each frame of a body takes one more uncontended lock for its arrival time.
