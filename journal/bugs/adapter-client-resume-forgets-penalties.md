# The completion client's resume changed an answer with penalties

**Found by** an independent tester (a model) of the clients and connectors. Script: the tester's `adapter-client-resume-forgets-penalties.py`.

**Symptom.** The engines' generation config had a `presence_penalty`. The client's gateway was killed after 40 of 120 tokens, and the
client returned an answer that differed from the uninterrupted one from there on.

**Cause.** The fix for K6 added `continued_tokens` to the gateway and the docs, but the client never sent it. Its requests have no
sampling fields, so only an engine's defaults show this.

**Fix.** A resumed attempt sends the number of received tokens. Gateways of 0.3.0 ignore the field. The script and its control exit 0.

**Test.** `a_resumed_attempt_separates_the_received_tokens_from_the_prompt`, which fails without the fix.

**Cost.** One field in a resumed request.
