# Chats with many messages held every tokenizer thread

Found by an independent tester (a model), area: gateway. Script:
`security/gateway-quadratic-template-starves-tenants.py`.

With a template that searches the conversation for each message, one tenant's chats made another's request fail with a
504.

Cause: rendering was one step with no bound. It ran on any thread, an HTTP thread included, and continued after the
client had gone.

Fix: MiniJinja's fuel bounds each attempt. The first gets 65,536 units, and a chat that needs more starts again on the
CPU pool with 1, 17 and then 134 million. The last two are long steps, of which one runs at a time. Between attempts
tenants take turns, and a closed connection ends the work. MiniJinja has no way to pause or cancel a rendering, so
restarting is what remains.

Test: `slow_template_leaves_the_http_thread_and_runs_in_long_steps_up_to_a_limit` in `crates/gateway`, which fails
without the fix. Cost: the failed attempts are wasted, which about doubles the time of a chat just over a limit. A chat
beyond the last gets a 400.
