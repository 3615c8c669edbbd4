# Costs of the interfaces

## Problem

Features were tuned on `rated`: token ids, one tenant, one message. `benchmarks/interfaces` times every route on other inputs, one request at a time, against engines
that take no time. It looks for a route that is much slower than its sibling, or that grows faster than its input. The figures here are medians in the development profile, on
4 cores of a busy Zen 5 machine, where equal runs differ by up to 40%. The gateway's CPU time is steadier than the wall time.

## Gaps that were closed

| Input | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A pool call with 60,000 values of 64 bytes, on several workers | Each request for a stripe of 24 values carries all earlier keys, which the worker hashes: 75 million hashes. | From index 768 on, stripes double in length whenever the index doubles. | 2,335 ms for a put, 1,685 for a get | 93 and 81 ms |
| A follow-up to 300 stored turns in a directory | Every turn's 64 ancestor ids were parsed and formatted again, although only the oldest turn of a batch needs them. Each file also woke two threads. | Ids are parsed on demand, and one task reads eight files. | 55 ms of CPU time, against 12 for the resent conversation | 19, against 10 |
| A chat of 600 tokens, among 10,000 tenants: the gateway | The API key was compared with every key, and the CPU pool visited every tenant that had ever sent a request. They took 12% and 17% of the gateway's time. | An index by the key's SHA-256, and a set of the busy tenants | 2.2 to 2.4 ms | 1.2 to 1.4 ms, as with 2 tenants |
| The same: the workers | Each look at an eviction queue visited every tenant, which took 30% of their time. | An ordered set of the tenants' first entries. A simulation with four tenants and full caches has the same history. | 3.6 to 5.0 ms on all other nodes | 2.5 to 3.1 ms |
| Responses or Messages with 10,000 messages, 3,000 tools or 2,000 tool calls | The adapters rebuilt the whole JSON tree up to four times before the request had an estimate. That passed the refusal cutoff, so an idle gateway answered 429. | The conversation and the tools' schemas are moved around the typed options. | Parsing those three: 18, 38 and 18 ms in Responses; 22, 29 and 35 in Messages | 14, 27 and 9; 17, 18 and 22. A chat takes 11 to 17. |

For the pool, a stripe length in bytes was the first idea. It would depend on the sizes in one put, so a chain that grows by small puts would keep its short stripes, and a get of all of it would stay quadratic.

## What was left

| Case | Figure | Why it stays |
| --- | --- | --- |
| Bodies near the limit of 100,000 JSON elements | On busy cores, parsing can still pass the cutoff of 30 ms, in any API. | The options are known only after the whole body is parsed. Reading them alone first would need a second parser. |
| A follow-up through S3 | One GET for each turn: 0.45 ms a turn on a local SeaweedFS | [A gateway has no cache of turns](stored-responses.md), so that a deletion needs no invalidation. |
| A message, a tool or a tool call with its result | 6, 25 and 40 µs, also if the prompt is cached | It is linear. The profile is flat: allocation, and JSON and template values. |
| `/detokenize` | 100 ns a token, against 45 for `/tokenize` | It is linear. |
| 32 stop strings | 2 µs for each output token | It is linear, and a token takes at least 12 ms. |
| An eviction among many small tenants | It passes each protected tenant whose block is older than the victim. | The share's limit moves with every write, so no order by protection stays valid. It was not measured. |

Completions, chat, Responses and Messages are within noise of each other from 30 to 900,000 prompt tokens, and from 30 to 30,000 output tokens. So are flex, lifetimes and prewarming.
The Rust client adds a few milliseconds to raw HTTP, and the Python pool client takes 1.2 to 1.8 times as long as the Rust one from 100 values on.
Sixteen choices add under 10 ms of gateway time to a prompt of 900,000 tokens. A deletion takes 130 to 210 ms, whatever it covers.
