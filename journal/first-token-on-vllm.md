# Predicting the first token on vLLM

The problem: `capacity.py` showed predictions about a third too low, against a target of 20% at the median. The planner
modelled the simulated engine, from which vLLM differs in four ways.

| The planner assumed | vLLM |
| --- | --- |
| The first decode step is like any other. | It follows an HTTP request and an asynchronous load of the blocks. |
| The tokens after the last full block wait in the prefill queue. | The decode engine computes them. A hit behind a cold prompt took 0.3 s, and was predicted at 2 to 3 s. |
| A more urgent prompt preempts at once. | It waits for a step of up to 2,048 tokens, which is 2 s here. |
| Blocks leave while they are computed. | They leave after each step. |

A log of 499 sequences had the decode engine's time from the blocks to the first token. Fits to those that had room left
a median error of 34% with a constant, 28% with a term for the tail, and 15% with another for a busy engine:
93 ms, 1.4 ms a token and 87 ms. That last fit knew the engine's true state, so 15% is about the floor before any transfer.

## Options

These are median errors on the large corpus of [the capacity benchmark](capacity-on-vllm.md). A letter names the four machines.

| Model | 2/s | 2.83/s | 3.36/s | 4/s | Signed |
| --- | --- | --- | --- | --- | --- |
| Before | C 33% | C 37%, D 47% | D 36% | C 41%, D 42% | -25% to -40% |
| The tail in decode, a wait of half a prefill step, and one learned factor for the first step | C 23% | C 20% | | C 25% | -4% to 3% |
| The same, with the memory forecast deciding whether the engine is busy | D 24% | D 19% | D 23% | D 27% | 1% to 14% |
| One factor each for an engine that is idle, runs a batch, or starts another sequence | A 19%, B 25%, D 23% | A 24%, B 19%, D 20% | A 29% | A 26%, B 25% | -7% to 7% |
| Medians in place of those factors, an unscaled tail, and blocks after each prefill step (chosen) | | A 18%, B 23%, C 20%, D 22% | A 25%, B 22%, C 20%, D 14% | A 17%, B 24%, C 22%, D 22% | -8% to 7% |

The first change gave nearly all of the gain. The later ones were aimed at biases of single groups: with one factor, requests
to an idle engine were predicted 25% too high, and with three, long tails were up to 22% too high. Their effect on the
median is within the noise between runs.

On A, B and C, the chosen model's median error is 20.8% over the large corpus's 1,802 answers, with a signed median of 0.4%.
It is 21.6% with the small corpus. That misses the target.

## What remains

- Waits for decode memory are predicted up to 60% too long. The likely cause is the forecast's grid of steps, which is coarse for
  answers of 16 tokens.
- A prompt with one new block takes about twice the prediction, because a prefill's fixed cost is not learned.
- Link rates varied by a factor of four between runs.
