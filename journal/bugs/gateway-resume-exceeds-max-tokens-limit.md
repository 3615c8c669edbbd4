# A resumed answer ran past `api.max_tokens_limit`

**Found by** an independent tester (a model), in the area of the gateway. Script: `wrong-answers/gateway-resume-exceeds-max-tokens-limit.py`.

**How it showed.** With a limit of 200, an answer had about 300 tokens after its gateway was killed.

**Cause.** Each gateway lowered `max_tokens` without saying so, and the client subtracted the received tokens from its own value.

**Fix.** A 200 has `x-max-tokens`, the limit that applies, and the client and the documented continuation subtract from that.
A 400 for a higher `max_tokens` was not chosen, because it would break requests that work in 0.3.0.

The script follows the documented continuation, and the second gateway cannot tell its request from a new one. It was therefore
run from a copy with one more line, which reads the header.

**Tests.** `a_resumed_answer_keeps_the_first_gateways_token_limit` in `crates/client/tests/completion/main.rs`, and `tests/http_api/resumption.rs`.

**Cost.** One response header.
