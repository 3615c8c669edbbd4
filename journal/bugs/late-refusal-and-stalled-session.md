# Two bugs that flaky tests showed

The developers found both by repeating the process tests on starved cores. [The late refusal](credit-ignores-prefill-time.md) is fixed. The other has no expected-failure test, since it needs a stall at one moment.

| Bug | Evidence | What the test does now |
| --- | --- | --- |
| A session moves to the other version of a rollout if its gateway stalls for 20 ms while it prepares a text prompt. The likely cause is that the estimate has no keys yet. | In 5 of 5 failures of `a_session_keeps_its_version_although...`, a turn was admitted after 20 ms or more, once without credit. | It checks the version only of sessions without such a turn, and requires ten of those. That is weaker than before. |
