# A text got other tokens than from vLLM's own API (K5)

Found by an independent tester (a model), in the area of vLLM. The script is
`wrong-answers/vllm-k5-tokenizer-differs.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** With SmolLM2, texts with whitespace before a digit had other prompt ids and other answers.

**Cause.** The gateway followed `tokenizer.json`. The engine's class in `transformers` replaces that file's
pre-tokenizer.

**Fix.** The engine serializes its loaded tokenizer and compares it with its file. The sections that differ, the file's
SHA-256, the named tokens and the resolved chat templates go into `[api]`. A gateway checks its file and applies them. A
difference on the sample is now an error, and a tokenizer without the `tokenizers` library is refused. Two designs were
rejected without being built: an exported directory adds a deployment step, and the whole tokenizer makes a config file
of megabytes.

**Test.** `test_a_text_gets_the_tokens_of_the_engines_tokenizer_class` and
`test_a_gateway_with_another_vocabulary_does_not_start` in `tests/engines/test_vllm_sidecar.py` fail on 0.3.0.

**Cost.** `describe-engine` must run again. A class that changes text in Python, outside the library, is found only by
the sample.
