# Real engines

The problem: nothing could put kvfleet in front of a model. The facts that shaped the design were
measured earlier with throwaway adapters: a CPU block of SmolLM2-135M is 30 separate ranges; two engines
can compute different, equally valid bytes for one key; and blocks computed in a step whose load failed
are wrong, with valid checksums.

## Poisoning

| Option | Result |
| --- | --- |
| Load in the step that uses the blocks, save what the step computes | Reproduced in `test_vllm_pool_connector.py`: the writer's own answer is right, since vLLM recomputes, but the next reader's is not |
| The same, and skip the saves of a step with a failed load | Not built. With several ranks each would need the others' results, and every load stalls the batch |
| Load asynchronously | Chosen. vLLM neither runs the request nor shares its blocks before it has the result, so the wrong blocks never exist. It costs one or two scheduler steps |

Saves are asynchronous too, so a stalled pool does not stall the engine. They hold a finished request's
blocks, and a preemption waits for them.

## The sidecar

- **Chunks as completions.** The worker keeps its earliest-due-first queue and sends one chunk at a time,
  as a prompt that ends with the chunk. Giving vLLM whole prompts would leave the order to its FIFO
  queue, which admission cannot predict. This was later replaced: see `vllm-prefill.md`.
- **The tail goes to the decode engine.** It must run at least one prompt token anyway, and a partial
  block has no key. A follow-up without a new full block never touches the prefill engine.
- **Shared memory.** A file for each request, filled in advance, needs no protocol, but copies the whole
  prefix for every chunk, although vLLM's own cache usually has it. Mapping the store into the engine
  saves a copy, but lets a late write damage a stored block. Chosen: one block of memory for each
  connection, filled on demand, and dropped after any timeout because a paused worker may still write to it.
- **No settings in the engine.** Each request carries the socket's name and a secret, so either process
  can restart alone. The engine's description comes back through a one-token completion, which is also
  the probe after a hang: `/health` answers 200 while the model's process is stopped.

## What failed

- conda-forge's Python has no `os.memfd_create`. The `AttributeError` vanished in a future that nobody read,
  and showed only as a save timeout. Saves now log every exception.
- A token-interval target of twice a step with full memory came to 2.2 s on a loaded machine, which would
  admit anything. It now uses one full context.
- A gateway moved a stream off a stopped model before the worker's own hang check. The worker then had no
  work to judge by, and stayed healthy. A cancellation that leaves the engine idle now triggers a probe.
- `pip download` of vLLM's source fails on a version mismatch unless `VLLM_VERSION_OVERRIDE` is set.
- The first run of 210 chat requests had 99 equal answers, 1 near tie and 110 that differed from plain vLLM's,
  58 of them only in the prompt's length. transformers' `GPT2Tokenizer` drops the digit rule of SmolLM2's
  `tokenizer.json`, which the gateway follows. The reference now gets the tokens of that file.
- With that reference, 40 requests under seven faults gave 35 equal answers. The other five, one conversation,
  had 6 more prompt tokens and were not compared. A literal `<|im_end|>`, which the gateway keeps as 7 text
  tokens, would explain that, so the documents no longer contain one. The run with faults was not repeated.
- Without faults, all 210 answers equalled that reference's, with 171,776 of 198,330 prompt tokens cached.

## Measurements

32 cores, real processes, SmolLM2-135M-Instruct in float32.

| 1 MiB values, one client, GB/s, median of 3 alternating runs | Put | Get |
| --- | --- | --- |
| Rust client | 18.2 | 20.2 |
| Python, buffers in aligned huge pages | 17.0 | 19.6 |
| On another machine: Rust client | 13.5 | 15.8 |
| There: Python, NumPy's own allocation | 13.0 | 9.6 |
| There: Mooncake Store's Python API, default | 2.1 | 2.2 |
| There: the same, tuned | 6.6 | 5.7 |

`capacity.py SYSTEM --seconds 15`, once each. With 15 to 60 requests at a rate, one late request fails it.

| Large corpus, good requests | 1/s | 1.41/s | 2/s | 2.83/s | 4/s |
| --- | --- | --- | --- | --- | --- |
| kvfleet, 2+2 | | | 30/30 | 39/42 | 59/60 |
| sglang-router | 15/15 | 10/21 | | | |
| sglang-router and Mooncake's connector | | | 30/30 | 41/42 | |

The router alone reached 2/s on the small corpus. kvfleet's median error in the predicted time to the
first token was 23% to 38%, mostly too low. `capacity-on-vllm.md` has the later runs on separate machines.

## Follow-ups on another engine

`follow_up.py` on 7476d23 (release build without LTO), 32 idle cores of an AMD EPYC, 272 s. The systems
alternate for three rounds. Times are medians and ranges in ms; the follow-up is the first for each prompt.

| Tokens | System | Cold | Follow-up | The connector's load |
| --- | --- | --- | --- | --- |
| 4,000 | Pool connector | 2,930 (2,796-3,126) | 123 (117-137) | 13 (11-17) |
| 4,000 | `MooncakeStoreConnector` | 2,905 (2,735-3,649) | 223 (214-226) | 98 (87-113) |
| 4,000 | Whole path | 2,684 (2,677-2,739) | 154 (149-158) | |
| 8,000 | Pool connector | 8,301 (8,091-9,118) | 185 (174-188) | 24 (21-26) |
| 8,000 | `MooncakeStoreConnector` | 8,398 (8,322-8,697) | 386 (354-386) | 228 (202-241) |
| 8,000 | Whole path | 8,107 (7,972-8,635) | 209 (201-218) | |

On 5 cores of a busy machine, one round at 4,000 tokens gave loads of 32 and 80 ms. There the follow-ups
overlapped: 282-365 ms against Mooncake's 309-319 ms.

## The time of the tests

The test files took 2,020 s in all, in four slots. Nearly all of that is the start of servers: each imports vLLM three times, because its CPU platform forces `spawn`, and no package
has over a quarter of an import. Sharing servers would couple tests that crash or reconfigure them. What remained was the order. Files started by size, and one of 487 s started
ninth and ended last. It is now three files, and those that start the most servers come first.

## Detailed rules at 6cdf2c10

- The connector copies blocks through shared memory, and loads only those that vLLM's own cache lacks.
  That cache is salted with the request's first key and the deletion log's state, so tenants, salts and deletions apply to it too.
  An `explicit` request has a salt of its own there, so its blocks stay unreachable until vLLM reuses their memory.
  When the log drops a record, requests with a `cache_salt` load their blocks from the pool once more.
  A deletion makes blocks there unreachable for good, but does not erase the engine's memory.
- The scheduler admits a request only if a decode engine will have memory and a free slot of `--max-num-seqs`
  for it. Readers of one prefix share its memory, for which they wait until the first of them has loaded it. Unlike with the simulated engine, it never ends one tenant's answer to make room for another's.
- When an engine exits, starts to shut down, fails `/health`, or shows no progress for `worker.engine_timeout`, its requests move to other
  workers. The worker keeps serving its blocks, and takes requests again when the engine returns. A request ends with `engine_failed`
  if it is the only new one in a step that raises an input error, such as `ValueError` or `IndexError`, or if two engines fail at its start.
- Only the engine's own responses count as progress. While an engine validates or compiles a grammar, its worker probes it with
  one-token requests, so a slow schema is no hang. Validations run in up to five other processes, and end with their requests.
- Each request to an engine names a hash of the weights and settings that the worker checked at its start. A server with
  others refuses it, and the worker takes no requests until the engine matches again.
- The scheduler learns how long each decode engine takes to load a prompt's blocks and produce its first token.
  The predicted time to the first token includes that, and the wait for a running prefill step.
