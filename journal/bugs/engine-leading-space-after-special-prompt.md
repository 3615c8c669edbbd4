# The answer to a prompt of only special tokens had a leading space

Found by an independent tester (a model), area: vLLM. Script: `engine-leading-space-after-special-prompt.py`.

Trigger: a tokenizer like Llama 2's, and the prompt `[1]`.

Cause: the library strips the first space of a text, and the gateway assumed that the prompt had text.

Fix: after a prompt of up to seven ids that have no text, the decoder strips that space too.

Test: `an_answer_to_only_special_tokens_has_no_leading_space`, which fails without the fix. No cost.
