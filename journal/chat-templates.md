# Chat templates, control tokens and stop conditions

The problem: 12 of 20 published templates gave other ids than vLLM, or failed, and `<|im_end|>` in a
message became a control token. A wrong id is a wrong answer.

## The reference

`tests/python/test_chat_templates.py` restarts a real gateway with each of the 220 templates in `trl`
1.21.1 and compares 15 requests with `transformers` 5.27.1. Release 17eee01 fails it for every template.

vLLM needs PyTorch, so `chat_reference.py` restates its preprocessing. That file was checked once against
the functions of vLLM 0.33.0 itself, on the 14 requests without control tokens: 2,969 equal prompts, 111
that both reject, no difference. The first such check found a fault that the gateway and the reference
shared: pydantic reorders a tool call's keys to `arguments, name`, and four Mistral templates print them.

After the known faults were fixed, 71 of 229 tests still failed:

| Cause | Tests | Fix |
| --- | --- | --- |
| MiniJinja prints `0.00001` or `1e-5` for Python's `1e-05`; `none is iterable` | 67 | Such floats print as in Python (now in `bugs/gateway-template-string-semantics.md`); own `iterable` and `sequence` |
| A token that only a comment names counted as a control token | 4 | Comments are removed first |

Whether a template gets content parts follows vLLM's rule on its source. Probing its behaviour would
differ for templates that accept both forms. MiniJinja's syntax tree is an unstable API, so regular
expressions apply the rule, and the test checks them against Jinja's tree.

## Control tokens

Tokens in a client's strings are put between two Unicode noncharacters and encoded apart, which gives
the ids of `sanitize_control_tokens=True`. Encoding them together with their neighbours would be more
natural, but has no reference to test against. Beyond `transformers`, keys are marked too, content parts
cannot join into a token, and a client's own marker characters survive. Added tokens that are not special
stay tokens in an assistant's message, since the model wrote them.

## Stop conditions

The gateway's driver matches them, after the state machine has joined the attempts of a request. So a
migration needs no state, workers need no tokenizer, and the work ends even while the client is not
reading. The price is that such a request is decoded twice, once more by the writer of its response.
