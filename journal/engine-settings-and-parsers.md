# Engine settings, parsers and grammars

The problem: the gateway builds prompts and text, so whatever vLLM's API server is configured to do was
silently skipped. All cases below were reproduced on 65b9c36 with real processes, and again after the change.

| Case | Before | After | Plain vLLM |
| --- | --- | --- | --- |
| `--chat-template` | 33 prompt tokens, another answer | 7, the same answer | 7 |
| `min_tokens` above the engine's `max_new_tokens` | Retryable 502 after 6.5 s, without a cause | 400 with the limit | 400 |
| `tool_choice: "required"` | 400 | The same answer | |
| 1,025 `logit_bias` entries | Sent to the engine | 400 | Its GPU runner raises (read, not run) |
| `{"prompt": [1485], "stop": ["raints "]}`, simulated | `raints \ufffd`, `length` | Empty, `stop` | |
| `"x"\|safe + "a<b"`, `schema.items.type` | `xa<b`, `string` | `xa&lt;b`, empty | |

## Reading the settings

| Option | Result |
| --- | --- |
| The connector describes them | It runs in the scheduler's process, which never sees the API server's flags |
| `up` checks the flags after `--` | Misses servers that users start, and `--config` files |
| Probing `/tokenize` | Detects a difference but cannot apply it. Kept as a warning about tokenizers |
| An endpoint plugin | Needs `VLLM_PLUGINS`, which turns off every plugin that it does not list |
| `--middleware` that adds routes | Chosen. It costs one flag. Middleware runs outside vLLM's API key check, so it only registers routes, which are inside |

The front end's flags are checked against a list of known ones, so a flag of a later vLLM is refused.

## Where to parse

| Option | Result |
| --- | --- |
| A Rust library in the gateway (`dynamo-parsers`, `tool-parser`) | Not built. Its results would only resemble vLLM's, and a forced call's grammar comes from vLLM's parser anyway |
| vLLM's chat route, with the ids in `kv_transfer_params` | Not built. It cannot continue an answer, so with a reasoning parser no chat could migrate |
| Own route, vLLM's parser classes, one token at a time | Chosen. 16 of 16 cases of `tool_calls.py` equal plain vLLM's on granite-4.0-350m |

Deltas travel beside the tokens, so the gateway's state machine, playout buffer and HTTP/2 batches still handle
only tokens. The price is one more message for each step of a formatted answer, and a dependence on five private
methods of vLLM 0.33.

A grammar lives in vLLM's scheduler, which would start it anew after a migration and produce invalid JSON. The
connector runs there, and feeds it the earlier tokens through vLLM's own `StructuredOutputManager`.

## A request that crashes engines

`test_a_request_stops_after_it_has_crashed_two_engines` gives vLLM a worker class that raises on one token id, and
sends that token with the `openai` client to three prefill engines, or to three decode engines.

| Build | Engines lost | The request's error | The next, harmless request |
| --- | --- | --- | --- |
| 65b9c36 | 3 of 3 | 503 `unavailable` | Not sent: no engine is left |
| 01f0057 | 2 of 3 | 502 `engine_failed` | Served after the prefill crashes. After the decode crashes, it also got `engine_failed`. |
| With a health check after each failed completion | 2 of 3 | 502 `engine_failed` | Served: 4 of 4 runs with decode crashes, and 1 of 1 with prefill crashes |

Unit tests had missed the second row. A worker asked `/health` only every 500 ms, so both workers with dead engines
accepted the next request, and the gateway blamed it for two crashes.

## What failed

- The first request with `logprobs` took both decode engines out of service. vLLM compiles that kernel at its first
  use, which took over 5 s, so each worker found its engine hung. A server now computes one such token before
  it tells its settings. Grammars are not warmed up, because the first one fixes the engine's back end.
- MiniJinja cannot overload `+`, and cannot tell `x.items` from `x["items"]` in a custom object. Turning on
  automatic escaping would also change `~` and macros. The compiled instructions are patched instead.
