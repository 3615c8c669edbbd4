# Answers that clients cancelled counted in full as decode demand

**Found by** a model that followed a lead from [the same fault with stop strings](core-stop-strings-inflate-decode-demand.md).

**How it showed.** `up --workers 6` got 21 prompts of 60,000 tokens a second, a third of them new, with `max_tokens` 2,048. Each client closed its connection
after 14 tokens. After 80 s the fleet still had 4 decode workers, asked for 5, and refused 36 of 420 requests. With `max_tokens` 14 it had 2 and refused none.

**Cause.** The demand is the predicted cost of whole answers. A cancellation rightly says nothing about their length, so nothing corrected it.

**Fix.** The role controller compares the predicted decode work of admitted requests with the pool's utilization plus the growth of its remaining work,
over about 20 s. It scales the demand down to at most 1.5 times that. The growth keeps long answers from looking cancelled before they fill the batches.
The fleet now goes to 2 decode workers and completes 420 of 420 (one run). Admission still plans for whole answers.

**Tests.** `answers_that_clients_cancel_count_with_the_work_that_they_caused`. `long_answers_count_fully_before_they_fill_the_batches` checks the other direction.

**Cost.** When clients stop cancelling, the estimate follows as the remaining work grows, not at once. The five `shifting-mix` runs of
`core-role-switch-fails-running-answers.md`, and 20 elastic workers at loads 1, 1.5 and 3, have the same good share as on bf89039.
