# Without `skip_special_tokens`, an answer lost its leading space

Found by an independent tester (a model), area: clients. Script: `client-leading-space-lost-with-special-tokens.py`. It was a
regression that no release had.

Trigger: a tokenizer like Llama 2's, the prompt `[1]` and `skip_special_tokens: false`. With the default option and eight or more special
tokens as the prompt, the answer instead kept a space that vLLM strips. By reading, so did the answer to the text `<s>`.

Cause: the decoder always omitted the prompt's special tokens, and saw only its last eight ids, and none of a text.

Fix: it applies the request's option to the prompt too. If a real engine's prompt, text or ids, ends in a context of only special tokens, it gets the last ordinary ones. No cost otherwise.

Tests: `an_answer_to_special_tokens_with_text_keeps_its_leading_space` and `an_answer_to_only_special_tokens_has_no_leading_space`.
