# A continuation can lose one U+FFFD (open)

Found by an independent tester (a model), area: the gateway's text. Script:
`text-continuation-loses-replacement-character.py`.

Trigger: with the simulated engine, a stream fails after a token that starts a character, and the next token does not
complete it. The tokens of the continuation are right, and its text lacks the U+FFFD.

Cause: the next request writes nothing for invalid bytes of its prompt. A real engine is not affected.

Both fixes break another promise for far more requests. Holding such a token back breaks the rule that an interval of
`0s` sends each token at once. Writing the U+FFFD changes the text of ordinary answers to prompts of arbitrary ids. A
header that marks a request as a continuation would serve clients that send it, and has not been tried.

Expected failure: `a_continuation_keeps_the_replacement_of_an_invalid_sequence`.
