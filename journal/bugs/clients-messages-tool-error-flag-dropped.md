# A failed tool result had the prompt of a successful one

**Found by** an independent tester (a model), area: clients. Script: `clients-messages-tool-error-flag-dropped.py`.

**Symptom.** `is_error` and `status: "failed"` changed neither the prompt nor the answer.

**Cause.** The block's type had neither field.

**Fix.** The result starts with the part `Error:`. No common template reads a flag. `status: "running"` gets a 400. The script and its control exit 0.

**Test.** `test_random_conversations_have_one_prompt`, which fails on 0.5.0.

**Cost.** Such prompts miss the cache once.
