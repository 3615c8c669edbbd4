# A formatted continuation lost a literal U+FFFD

A lead of an independent tester (a model). It has no script.

**Symptom.** With `logprobs` and a prompt whose ids end after the first bytes of a literal U+FFFD, the answer's text lacked that character.

**Cause.** The formatter removes the prompt's text from its first output. An incomplete character decodes to U+FFFD, so it matched the complete one.

**Fix.** The formatter recognizes those bytes by their pieces, with byte fallback and in byte-level vocabularies.

**Test.** `test_no_text_of_the_prompt_is_repeated_wherever_its_ids_end` in `tests/engines/test_vllm_format.py`.

**Cost.** A formatter that decodes its prompt also looks up the pieces of the last two tokens, once. No format or protocol changed.

## Two other leads, ruled out

**With speculation and a reasoning parser, 2 of 622 answers differed from vLLM's by a marker's text.** vLLM's streaming parsers depend on how
many tokens a step has. For 300 random answers of 8 tokens with repeated markers, its `ChatStreamProcessor` gave other text with four
tokens a step than with one in 54 cases with `qwen3`, and in 130 with `deepseek_r1`. The formatter always takes one token, and equalled vLLM's
result for one token in all 600. The two answers themselves were not available.

**A chat with tools that vLLM answers with 500 ended with `engine_failed`.** By reading: the formatter runs vLLM's parser, and an exception
there fails the attempt, as it fails vLLM's request. The worker checks the engine's health and keeps using it. Neither returns a wrong answer, and another
sample may succeed, so the retryable code stays.
