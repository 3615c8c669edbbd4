# Continuing after an error lost held-back text

Found by an independent tester (a model), area: gateway. Script:
`wrong-answers/gateway-continuation-with-stop-string.py`.

If a stream failed inside a possible stop string, the documented continuation lost that text and ran past the stop
string.

Cause: a chunk had the ids of tokens whose text was held back, and the next request matches only its own output.

Fix: with `return_token_ids`, a chunk ends at the last token after which nothing was held back, so clients that follow
the docs of 0.3.0 need no new step. Matching stop strings across the end of the prompt was rejected: an ordinary prompt
that ends in a line break would stop at the answer's first line break with `stop: "\n\n"`, unlike vLLM.

The script's set-up requires that the client has received ids from inside the stop string, which is the bug itself, so
it now exits with 2. A copy reads the number of generated tokens from `continuous_usage_stats` for that check, and is
otherwise unchanged.

Test: `a_stream_can_be_continued_after_each_of_its_chunks` in `tests/http_api`, which fails on 0.3.0. Cost: such a
stream holds back whole tokens instead of characters.
