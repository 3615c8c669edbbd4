# One tenant's slow chats delayed another tenant's long chats

Found by an independent tester (a model), area: text.

Trigger: with `gemma4.jinja` of `trl`, one tenant repeats chats of 14,000 messages on two connections. Another tenant's chat of 1,001
messages took 3.8 to 5.0 s, and now takes 0.26 s.

Cause: the pool ran one long step for all tenants.

Fix: it runs two, at most one for each tenant, on at least three threads. Each can take hundreds of megabytes, so two such tenants
together can still delay a third by one step.

Test: `long_steps_of_one_tenant_do_not_delay_that_of_another`, which fails with one long step.

The tester's script is `text-quadratic-template-delays-long-chats.py`.
