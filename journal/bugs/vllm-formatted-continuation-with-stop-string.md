# A continued formatted stream lost text

Found by a developer (a model) who fixed the same mistake in the gateway's own text.

**Symptom.** With `logprobs`, `stop` and `return_token_ids`, a client that continued after a chunk lost the text that
vLLM had held back.

**Cause.** vLLM holds back as many characters as the longest stop string has, but the ids went out at once.

**Fix.** For such a stream the formatter releases all text unless it ends with the start of a stop string. Otherwise it
marks the delta, and the gateway keeps the whole chunk until the next unmarked one. It sends an SSE comment in its
place.

**Test.** `test_a_client_can_continue_a_formatted_stream_after_any_chunk` in `tests/engines/test_vllm_sidecar.py` fails
without the fix.

**Limit.** A client's continuation is a new request, so a `seed` and the presence and frequency penalties start anew.
`docs/api.md` now says to repeat such a request instead.
