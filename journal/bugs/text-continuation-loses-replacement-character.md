# A continuation lost one U+FFFD

Found by an independent tester (a model), area: the gateway's text. Script:
`text-continuation-loses-replacement-character.py`.

Trigger: with the simulated engine, a stream fails after a token that starts a character, and the next token does not
complete it. The tokens of the continuation were right, and its text lacked the U+FFFD. The prompt `[1164]` shows it after three tokens.

Cause: the next request wrote nothing for invalid bytes of its prompt. Its decoder also forgot an invalid run of byte-fallback
tokens, skipped the prompt's special tokens without `skip_special_tokens`, and saw only the last eight ids.

Fix: the simulated engine's answer has the text of everything after the prompt's last whole character, U+FFFD included. Where
eight ids cannot restore the decoder's state, a stream with `return_token_ids` holds the ids back: in an invalid
byte-fallback run, and in a character that spans more than eight tokens.

Not chosen: holding back every incomplete character would delay ids with the default tokenizer, where an interval of `0s` promises
each token at once. A header that marks a continuation would serve only the clients that send it.

Cost: the simulated answer to ids that end inside a character now usually starts with U+FFFD. Its tokens are the same.

Tests: `a_continuation_keeps_the_replacement_of_an_invalid_sequence`, which was an expected failure, and the seeded
`arbitrary_bytes_continue_to_the_same_text_after_every_chunk`.
