# One chat's thinking budget forced `</think>` into another answer

**Found by** an independent tester (a model), in the area of engines. The script is
`wrong-results/engines-thinking-budget-changes-other-answer.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** A chat with `thinking_token_budget` ended during its reasoning. A greedy request beside it then got `</think>` at
that budget.

**Cause.** vLLM's V1 runner keeps a budget's state by batch row, and a request without a budget that moves to that row does not
clear it. By reading, there is a second path under speculation: a request without drafts has no row of target logits, and its
forced token goes to the next request's row.

**Fix.** The worker's connector [replaces that state](../thinking-budget.md).

**Tests.** `tests/engines/test_vllm_thinking.py` covers both paths without a server, and
`test_no_field_changes_another_answer_of_its_batch` in `tests/engines/test_vllm_batches.py` sends each field beside greedy
requests.

**Cost.** Three more patches of vLLM.
