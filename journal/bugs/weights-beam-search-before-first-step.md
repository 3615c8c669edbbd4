# A beam search that waited for the renderer stored its prompt after a deletion

Found by an independent tester (a model) of the engines' adapters. The script is `finds/weights-beam-search-before-first-step.py`.

**Symptom.** Long `/tokenize` calls occupied vLLM's renderer, a beam search arrived, and its salt was deleted. The pool then got its 4 blocks.

**Cause.** The scope dated from the first step, which vLLM builds without the rendered prompt's `arrival_time`.

**Fix.** Every step has the time of the prompt that `beam_search` gets.

**Test.** `test_a_beam_search_starts_before_its_prompt_is_rendered` in `tests/engines/test_vllm_steps.py`.

**Cost.** None.
