# Four APIs on one request and one event stream

## Problem

`responses.create`, `messages.create` and `/tokenize` got 404 and `n=2` got 400, although the vLLM behind the gateway serves
them. One writer both decoded tokens and wrote OpenAI's JSON, and `parsing` and `tokenizer` imported each other.

## Requests

An adapter converts a request into a chat's fields, in two steps. Options come first, because admission on an estimate needs
them. The conversation follows once its long strings are decoded: until then they are placeholders, and Anthropic's system
blocks must be joined.

| Option | Why not |
| --- | --- |
| Types from `async-openai` or `anthropic-types` | Not tried. A request must keep its unknown fields, key order and number literals, and chunks are joined from fragments, so typed structs would replace little. |
| Rewriting the body as a chat's JSON | It decodes the whole prompt before the options are known. |
| Forwarding to vLLM's routes | The gateway needs the token ids to plan. |

On vLLM 0.33 with SmolLM2-135M, greedy text, reasoning, forced tool calls, structured output and token counts equal those of
the engine's routes, streamed or not. A last assistant message is continued, as Anthropic defines it; vLLM's converter does not do that.

`api::resolve_model` resolves every model name. With several models in one process, note that the scanner hashes token ids
before it may have seen `model`. That needs equal `block_tokens`, and its choice of the prompt's last ids depends on the tokenizer.

## Answers

`EventDecoder` yields the same events for every API, and `ItemList` divides them into reasoning, text and calls. An event holds
whatever tokens had arrived, so sequence numbers depend on timing. To resume a stream elsewhere, derive them from token indices.

## Several choices

| Option | Result |
| --- | --- |
| Independent requests | One can be refused after another has started its prefill, which breaks the promise on refusals. |
| Admit one, and add the rest at its first token | The rest would bypass admission. |
| A group in the protocol | It changes the planner and the workers. |
| **Submit all as estimates, and provide the prompt when all are admitted** | No new state. 16 choices of 10,241 tokens computed 10,256 on two prefill workers. |

The cost is a second plan for each choice, and admission as if the prompt were not cached. Choices that together exceed the whole
fleet's decode memory get a 429, although no retry can succeed. At first each choice drew its own nonce for transient blocks, so with
explicit caching an idle cluster refused 16 x 60,000 tokens. They now share one.

Both open faults have expected failures in `tests/http_api/choices.rs`. An estimate's keys are inverted, so that no prompt waits for
blocks that it never computes. Admission as cached therefore needs a plan request that looks up keys without announcing them.
A 400 for oversized choices needs the fleet's decode memory, which a gateway does not know.

## Cache breakpoints

A template may trim, drop or move text, so a chat with explicit caching is rendered again with a tag after the breakpoint and before
each later part. The first difference is the limit. With one tag for both, a template that dropped the breakpoint's text moved the limit
past the tool calls that followed it. Now nothing is cached unless the breakpoint's own tag appears.

## Keys limited to inference

Full access stays the default, so that existing deletion scripts and pool clients work. The new field changed the digest of
`[security]` that `up` stores, and `up` refused directories of 0.4.0. The default is no longer serialized.

## Cost

Release builds, `http_load`, three shared cores of a busy machine. Alternating runs varied by up to 29%, so both clusters then ran at
the same time, three times. The new build has the cache policies too, but not stored responses.

| Gateway CPU | 0.4.0 | With adapters | Change in each pair |
| --- | --- | --- | --- |
| 350 KB of ids, ms | 1.17-1.20 | 1.21-1.23 | +2.5 to +2.8% |
| 240 KB of text, ms | 2.40-2.80 | 2.43-2.80 | 0 to +2.0% |
| 240 KB in a chat, ms | 2.68-3.18 | 2.67-3.10 | -4.8 to 0% |
| A streamed event, us | 13.4-14.5 | 13.7-15.1 | +1.8 to +3.9% |

A profile showed no single function behind the difference.
