# An emoji became U+FFFD with a byte-fallback tokenizer

Found by an independent tester (a model), area: gateway. Script: `wrong-answers/gateway-byte-fallback-loses-emoji.py`.

With Llama 2 and Mistral tokenizers, a character of four byte tokens was lost, and never matched a stop string.

Cause: runs of partial tokens were decoded by the library after an anchor token, and completeness was guessed from the
number of U+FFFD. The anchor was itself a byte token, so it joined the run.

Fix: the table holds each token's bytes, and the decoder assembles UTF-8 itself. That also fixes both parts of L10: a
U+FFFD in byte tokens no longer loses the next character, and decoding starts from the end of a prompt of ids. The
`BPEDecoder` kind now gets its spaces, and the CTC decoder is refused at start. One difference from the library remains
by necessity: if a run of byte tokens turns invalid, the library replaces the run's earlier characters too, which a
stream has already sent.

Tests: `tokenizer/decoder_tests.rs` compares seeded ids with `tokenizers` at every split, for six kinds of decoder. No
cost.

With the decoder of 0.3.0, `an_answer_has_the_rest_of_the_text_wherever_its_prompt_ends` and four more of those tests fail.
