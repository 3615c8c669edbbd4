# Some admitted requests cannot finish (K20, partly fixed)

Found by the project's simulation, and confirmed by an independent tester (a model).

## Seed 5042: long prompts starve on a full decode worker (fixed)

**Symptom.** In the first 300 s of `--workload random --seed 5042 --load 2`, 6 admitted requests exceeded their deadline. All had
over 150,000 tokens.

**Cause.** On a worker, due sequences overtake one that does not fit. The forecast took the waiting one to start at once and
end a few steps later, so it kept admitting shorter prompts for its memory.

**Fix.** A sequence that is overdue by a quarter of the first-token target holds its memory at every step of the forecast.
The full runs at loads 0.9 and 2 now fail none.

**Cost.** In those 300 s, 68.2% of the offered requests are good instead of 69.5%.

**Test.** `no_admitted_request_of_random_seed_5042_exceeds_its_deadline`, which was an expected failure.

## Seed 5152: small fetches ignore their due time on the SSD (fixed)

**Symptom.** With saturated SSDs, 10.1% of the admitted requests of seed 5152 at load 0.9 were late.

**Cause.** A small fetch has the highest priority on the link, and its SSD reads had that priority too. On this seed's fast links
a whole stripe counts as small, so remote stripes were read in order of arrival, ahead of every other read. Plans assume the
earliest due time first.

**What failed.** Keeping overdue sources, and not sharing reads with later requests, both made it worse. Planning with 60% of the
SSD's rate hid it.

**Fix.** SSD reads keep the fetch's due time. Now 0.23% are late, and 92.4% of the offered requests are good instead of 83.0%.

**Test.** `admitted_requests_of_random_seed_5152_meet_their_targets`, which was an expected failure. The runs on shaped links
were not repeated.

## Tight deadlines of answers without a fixed length (open)

Refusals protect only the tokens that an answer is certain to have. Refusing for the predicted mean length too caused
`admit-short-timeouts-refuse-other-requests.md`, so that length now affects only placement, and
`a_deadline_protects_the_predicted_length_of_an_answer_that_may_end_early` is expected to fail. Protecting
`max_tokens` was not tried: one request with a high limit and a short deadline would keep a worker almost empty.

## Tight deadlines across tenants (open)

On one idle decode worker, an answer that needs an almost empty batch must be admitted. When another tenant's requests arrive,
either they are refused within their share, or the answer is late. No schedule avoids both, and the share goes first, or one
small request for each worker could deny service to everyone else. `another_tenant_does_not_slow_an_answer_past_its_deadline`
is expected to fail.

## Credit when every scheduler is dead (open)

A gateway must decide within 30 ms. By then it has received the same from schedulers that lost power as from ones that pause for
70 ms: nothing. So any rule either admits in the first case or refuses in the second.
`a_request_is_not_admitted_when_every_scheduler_has_just_died` is expected to fail.

## Goodput

Good requests of `simulate --short-run`, one run each, before and after the planner's changes for K20 to K22:

| Run | Before | After |
| --- | --- | --- |
| Load 1.0 | 100% | 100% |
| Load 1.5 | 87.1% | 86.2% |
| `hot-prefix` | 100% | 100% |
