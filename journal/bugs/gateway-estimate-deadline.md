# An estimate set too short a deadline

Found by an independent tester (a model) of the gateway. Script: `other-promises/gateway-estimate-deadline.py`.

**Symptom.** A long chat without `max_tokens` got a deadline of 10 s instead of 112 s, and a 504 from an idle cluster.

**Cause.** The estimate was clamped to the context limit, so the default `max_tokens` shrank to 1. The default timeout
followed, and the prompt did not replace it.

**Fix.** An estimate gets the timeout of the unshrunk `max_tokens`, and `provide_prompt` sets the exact one.

**Test.** `a_prompt_replaces_the_timeout_of_its_estimate`.

**Cost.** None.
