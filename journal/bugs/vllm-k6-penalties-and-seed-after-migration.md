# Penalties and a seed gave another answer after a move (K6)

Found by an independent tester (a model), in the area of vLLM. The script is
`wrong-answers/vllm-k6-penalties-and-seed-after-migration.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** After its decode worker was killed, an answer differed from vLLM's own.

**Cause.** The earlier tokens became part of the prompt, which presence and frequency penalties ignore, and the worker
changed the seed.

**Fix.** The engine gets the original prompt and seed. The connector appends the earlier tokens as output tokens, which
is the state of a request that vLLM has preempted. The V1 model runner ignores those of a new request, so
`continuation.py` extends its request state and advances the generator. The V2 runner needs neither by its source, but
it needs Triton and was not run. Nor was the V1 runner on a GPU.

**Rejected.** Generating again from the prompt cannot reproduce an answer that was sampled without a seed, and in
bfloat16 often not a greedy one.

**Moves without faults.** Lead L12 suspected the gateway's progress timeout on a sequence that vLLM has preempted. Five
runs with one decode engine of 10 blocks had 4 preemptions and 2 moves, never in the same run, so the cause of such
moves is not traced. All 14 answers, with a frequency penalty and partly with a seed, equalled vLLM's. In another run a
direct request to the engine kept the cluster's request waiting, and the worker took the engine for hung. Only its
worker may use an engine.

**Test.** `test_a_moved_answer_equals_the_uninterrupted_one` in `tests/engines/test_vllm_cluster.py` fails on 0.3.0.
`test_an_engine_continues_an_answer_after_any_token` in `tests/engines/test_vllm_sidecar.py` tries every split.

**Cost.** The package patches a class of vLLM 0.33 at run time. A CPU engine repeats one draw for each earlier token.

## A client's continuation

It made the earlier tokens part of the prompt, and so restarted a `seed`, both penalties and a grammar. The new field
`continued_tokens` tells the gateway where the prompt ends, and the engine then continues as after a move. The first attempt failed every
answer with `logprobs` or a grammar, because the worker numbers its deltas from the answer's start and the gateway expected 0.
`test_a_continuation_keeps_the_sampling_state` in `tests/engines/test_vllm_sidecar.py` tries every split. Nodes of 0.3.0 do not apply the field.

## Moves without faults, reproduced

One decode engine ran with `ngram` speculation and a progress timeout of 8.1 s, and another request's step was made to take 12 s.
The running answer moved, so any step above that timeout suffices, without a preemption. A greedy answer with a frequency penalty equalled the
uninterrupted one. Such a move costs only time, and a gateway cannot tell a slow step from a stalled worker, so the timeout stays.

## A seed under speculative decoding

In the same run, an answer with a `seed` ended with `engine_failed`, because the generator's position depends on rejected drafts.

**Fix.** The scheduler gives such a request no drafts, so it draws once for each token. vLLM also pads a one-token prefill with
placeholder drafts, which the first seeded request turns off.

**Rejected, by reading.** Generating again from the prompt sends nothing for as long as the answer has run, which triggers the progress
timeout. It also need not give the same tokens: vLLM's scheduler cuts drafts to the step's token budget, and drops them at a preemption.

**Test.** `tests/engines/test_vllm_speculation.py` tries every split, alone and beside a request with drafts. Its second test is L12's slow step.

**Cost.** Sampled requests with a seed gain nothing from speculation, and their answer is that of an engine without it. On a GPU, a step
with an unpadded one-token prefill cannot use the full CUDA graph; that was not measured.
