# With a Metaspace decoder, an answer to only special tokens had the wrong spaces

**Found by** an independent tester (a model) of the gateway and admission. Script: the tester's `ledger-metaspace-leading-space.py`.

**Symptom.** With the decoder `Sequence[ByteFallback, Metaspace]` and a prompt of `<s>` tokens, a first token `▁▁` gave one space
in place of none, and a first `<0x20>` none in place of one.

**Cause.** The gateway modelled the effect of context with two flags, one for a stripped first space and one for the end of a word.
Metaspace drops every `▁` of the first token and no literal space, which fits neither. Each earlier fix of the leading space had
added a case to that model.

**Fix.** The flags are gone. Unless the decoder is plain `ByteLevel`, a token's text is what it adds to the library's text of the
tokens before it, from the last one with a letter or digit, and at most 8. The table still says when a character is complete, and
gives the text of invalid bytes, for which the library changes text that a stream has sent.

The library's `DecodeStream` was not used: its state cannot be rebuilt from a few ids for a continuation, and it holds back the text
before an incomplete character, in which a stop string can end.

**What failed.** Counting `Ġ` as a letter cut the context too short for `[WordPiece, ByteLevel, Strip]`. The new test found that.

**Test.** `every_sequence_of_decoders_gives_the_librarys_text` covers all 1,110 sequences of up to three of ten decoders and 100 random
ones of five, after prompts of 1 to 20 special tokens, at every split between characters. It leaves out ids for which the library changes
earlier text or writes U+FFFD, and `Ġ` where `ByteLevel` follows `Fuse`. `metaspace_drops_every_marker_of_the_first_token_and_no_space_byte` has the tester's cases.

**Cost.** Two short library calls for each generated token, unless the decoder is `ByteLevel`, as the built-in one is. Not measured.
A gateway now refuses at start a `Strip` decoder whose `stop` is not 0, because by its source the library panics on a text that it strips
to nothing, and `CTC` inside a `Sequence`, as it did `CTC` alone.
