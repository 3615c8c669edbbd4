# A continuation by token ids lost text that an engine had held back

**Found by** an independent tester (a model), in the area of connectors. The script is
`connectors-continuation-loses-held-text.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** With `logprobs`, `stop` and `return_token_ids`, a client that continued after certain chunks lacked the start of an
incomplete stop string.

**Cause.** [The earlier fix](vllm-formatted-continuation-with-stop-string.md) released held chunks in one write, but as separate
events. Such an event had its ids, and a later one its text.

**Fix.** The gateway joins the held deltas with the one that releases them, and sends empty chunks meanwhile, as for text that it
formats itself.

**Tests.** `test_a_client_can_continue_a_formatted_stream_after_any_chunk` exempted the held chunks, and no longer does.
`held_deltas_join_the_delta_that_releases_them` covers chats.

**Cost.** Such a chunk has the log probabilities of several tokens.
