# After only special tokens, a leading `<0x20>` kept its space

**Found by** an independent tester (a model) of the latest fixes. Script: the tester's `marker-leading-byte-space-not-stripped.py`.

**Symptom.** With Llama 2's decoder and a prompt of `<s>` tokens, an answer that starts with the byte token `<0x20>` had one space
more than the tokenizer's text.

**Cause.** `append_token` cleared `strips_next_space` for a `FallbackByte` without applying it.

**Fix.** That byte has no text there.

**Test.** `an_answer_to_only_special_tokens_loses_one_leading_space_byte`.

**Cost.** One more comparison for each byte token. Not measured.
