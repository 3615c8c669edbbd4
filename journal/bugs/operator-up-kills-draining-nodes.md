# `up` killed nodes that were still draining

Found by an independent tester (a model), area: operator's tools. Script: `operator-up-kills-draining-nodes.py`.

Trigger: SIGTERM to `up` while a stream has over 3 s left. The connection closed with neither `[DONE]` nor an error.

Cause: each role had a fixed 3 s before SIGKILL, which also cut `worker.drain_timeout` short.

Fix: workers get their whole drain time, and a gateway is killed only after it has had the time to fail the requests
that lost their workers.

Test: `a_stream_gets_an_outcome_when_up_stops`, which fails on 0.3.0. Cost: with a long answer open, or a hung gateway,
a stop takes about 20 s.
