# Two bugs that flaky tests showed

The developers found both by repeating the process tests on starved cores. Both are open, and neither has an expected-failure test, since each needs a stall at one moment.

| Bug | Evidence | What the test does now |
| --- | --- | --- |
| A long uncached prompt whose deadline is too short gets 504 instead of 429 if its refusal is late. Credit compares the deadline with `first_token_target`, not with the prompt's prefill time. | `an_uncached_gzip_prompt_with_an_infeasible_deadline_is_refused` failed in about 3% of the runs, with a credited request each time. | Its target leaves that deadline no credit, and it repeats a request that got `unavailable`. |
| A session moves to the other version of a rollout if its gateway stalls for 20 ms while it prepares a text prompt. The likely cause is that the estimate has no keys yet. | In 5 of 5 failures of `a_session_keeps_its_version_although...`, a turn was admitted after 20 ms or more, once without credit. | It checks the version only of sessions without such a turn, and requires ten of those. That is weaker than before. |
