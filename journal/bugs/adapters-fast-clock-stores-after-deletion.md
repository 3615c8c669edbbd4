# With a fast clock at vLLM's API server, a request stored its blocks after a deletion

**Found by** a model that compiled the known bugs from the documents. There is no script.

**Symptom.** The API server's clock was 600 s ahead, and a request waited for a paused engine during a deletion. Another engine
then hit its 256 tokens.

**Cause.** The engine computed the request's age from the two wall clocks. An LMCache server did the same with its engines.

**Fix.** A message carries its sender's monotonic time and the request's age (`python/kvfleet/_arrivals.py`). The least difference
that the receiver has seen gives the offset of the clocks. The age alone would omit the time in a queue. The wall clocks still
apply if they give an earlier time.

**Test.** `test_a_deletion_covers_a_request_from_a_fast_clock` in `tests/engines/test_vllm_front_end.py` fails on 0.5.0. Two tests recognized a first step by its lack of headers, and now count the steps.

**Limit.** If a sender's clock is ahead, the delay of its very first message is unknown.

**Cost.** One trace header in each request.
