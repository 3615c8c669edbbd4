# An answer that ended inside a character had a U+FFFD that vLLM's lacks

Found by an independent tester (a model), area: vLLM. Script: `wrong-answers/vllm-incomplete-character-at-end.py`.

With the same ids, the gateway's text ended in U+FFFD and the engine's did not.

Cause: the gateway flushed incomplete bytes at the end. vLLM's `DecodeStream` releases text only when it does not end in
U+FFFD, and never flushes.

Fix: with a real engine the gateway follows that rule, for stop strings too. The simulated engine keeps the text of
decoding all ids at once, against which its clients check it.

Test: `a_real_engines_answer_has_the_text_of_a_decode_stream_wherever_it_ends` in `crates/gateway`. No cost.
