# A formatted answer repeated its prompt (L10)

Found by an independent tester (a model), in the area of text. The script is
`finds/text-logprobs-continuation-repeats-prompt.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** If the prompt's ids ended inside a character, an answer with `logprobs` started with the whole prompt.

**Cause.** The detokenizer takes a prompt whose text ends with U+FFFD as not yet emitted. vLLM's own route does the
same.

**Fix.** The formatter removes the prompt's text from the first output, before stop strings are matched.

**Test.** `test_no_text_of_the_prompt_is_repeated_wherever_its_ids_end` in `tests/engines/test_vllm_format.py` fails
without the fix.

**Cost.** Such a prompt is decoded five more times.
