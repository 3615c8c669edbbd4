# A continuation after eight ids without text had other text

A lead from a model's review. There is no script.

**Symptom.** With a tokenizer like Llama 2's, an answer gained a leading space if its prompt, which includes a continued answer, was
eight or more special or unknown ids. Such a run inside a character also hid that character's first bytes.

**Cause.** The decoder saw the last eight ids. Only for a real engine did it look further back, and only past special tokens.

**Fix.** `select_context` keeps the last eight ordinary ids and a special one of each run, for both engines and for text prompts.
The scanner calls it for each batch, because it does not keep the simulated engine's ids.

**Cost.** A small allocation and usually eight table lookups for each batch of ids, and at most a copy of a request's options. Not measured.

**Test.** `a_continuation_after_many_ids_without_text_has_the_same_text`.
