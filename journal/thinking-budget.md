# Thinking budgets in vLLM's V1 runner

**Problem.** Testers showed that a budget [reaches another request](bugs/engines-thinking-budget-changes-other-answer.md), and
that a [moved answer repeats its forced tokens](bugs/engines-moved-answer-repeats-thinking-end.md). vLLM keeps 17 values for each
budget, and updates them by steps.

**Options.** Clearing the row and replaying a continued answer would have fixed both scripts. By reading, three defects would have
remained: a request without drafts forces its token in another one's row, rejected drafts advance the count of forced tokens, and
a natural `</think>` goes unnoticed if `reasoning_end_str` is longer. Refusing the field would have refused Messages'
`budget_tokens` on CPUs. Neither was built.

**Decision.** `python/kvfleet/vllm/thinking.py` derives the forced token from the request's own tokens, as vLLM's V2 runner does,
and applies the same function to each draft. Unlike V2 and like V1, it forces the whole string even if the reasoning happens to
end with its start, and a second `<think>` does not restart the count.

Only engines beside a worker get these patches, because the other connectors leave sampling to vLLM.
