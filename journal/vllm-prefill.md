# Keeping a vLLM prefill engine busy

The problem: each chunk of 0.4 s was a completion with the whole prompt so far, and the next one waited for its
saves. The engine idled between chunks, and the bytes sent grew with the square of the prompt's length.

| Option | Result |
| --- | --- |
| Two chunks in flight | Not built. It hides the gaps, but still sends the prompt for each chunk |
| A scheduler class for vLLM that orders by due time | Not built. It never resends, but replaces a large internal class |
| One completion for a prompt, cancelled for a more urgent one | Chosen |

A prompt is sent once, and again after each preemption. The cost is that an urgent request now waits for one of
vLLM's steps, 2,048 tokens by default, in place of 0.4 s. With the one-layer model, twelve prompts of 500 tokens took 36 to
246 ms each while one of 100,000 tokens took 6.7 s.

A step's blocks arrive in a burst. Charging each block with the time since the last would make the first an outlier
that the speed estimators clip, so work is charged a step at a time.

## Measurements

`benchmarks/engines/prefill.py` with SmolLM2-135M in float32, five cores for each engine, and three alternating runs.
Both builds ran at once, on separate cores of one AMD EPYC machine, each beside its own plain server.

| Seconds to the first token | Plain | kvfleet | Ratio of medians |
| --- | --- | --- | --- |
| 65b9c36, 4,000 tokens | 7.02, 8.33, 6.90 | 8.21, 7.82, 7.75 | 1.12 |
| 65b9c36, 8,000 | 18.99, 19.21, 18.61 | 21.71, 21.16, 21.11 | 1.11 |
| 8666fd1, 4,000 | 7.05, 6.98, 6.88 | 7.28, 6.75, 6.59 | 0.97 |
| 8666fd1, 8,000 | 20.43, 19.46, 18.45 | 19.38, 19.03, 19.08 | 0.98 |

The runs with eight prompts of 4,000 tokens did not finish in the time allowed. On a busy machine with two cores for
each engine, `--cases 8x1000` took 20.09, 18.09 and 16.40 s on plain vLLM, and 22.26, 19.84 and 18.08 s through the cluster.
That is 90 to 91% of plain vLLM's throughput. The difference was not traced.

`prefill.py --one-layer --runs 5`, two cores for each engine, medians in seconds:

| Tokens | 25,000 | 50,000 | 100,000 | 200,000 |
| --- | --- | --- | --- | --- |
| First token, plain | 0.42 | 1.25 | 4.55 | 15.78 |
| First token, kvfleet | 0.48 | 1.40 | 4.70 | 16.19 |
| Outside the engine's steps, plain | 0.045 | 0.088 | 0.170 | 0.284 |
| Outside the engine's steps, kvfleet | 0.134 | 0.251 | 0.439 | 0.716 |

An earlier series of seven runs added 0.09, 0.18, 0.24 and 1.81 s. At 200,000 tokens the plain server's own runs
differ by 3 to 4 s, which is why the script also reports the time outside the steps.

Two other one-layer series ended with a 503 `unavailable` from the idle cluster, which shared five cores with three
engines. A series with debug logs did not reproduce it, and faf0770 was taken for the fix. That guess was not confirmed:
with the commit reverted, 2,998 requests on two shared cores all succeeded. With the commit, and ten times less CPU time, 1 of
300 got the 503, and 4 more did later. The logs had `worker lost` and a suspension for silence. The only decode worker had
missed its timeout of 350 ms. Pausing it for 600 ms before a request gives the 503 in 5 of 5 tries, and in 0 of 5 with both
worker timeouts at 3 s (simulated engine). The timeouts stay, because they bound a stream's stall after a crash. The first
two series left no logs, so this is their likely cause, not a proven one.

## Answers

`conversations.py` on 2+2 engines with one thread each, on a loaded machine. The reference is the chat API of a stock
vLLM without a cache, whose tokenizer class is `PreTrainedTokenizerFast`.

| | Equal answers | Faults | Migrations | Checksum failures | Refusals, all retried |
| --- | --- | --- | --- | --- | --- |
| Without faults | 210 of 210 | 0 | 0 | 0 | 9 |
| `--faults` | 210 of 210 | 21 | 25 | 4 | 365 |
