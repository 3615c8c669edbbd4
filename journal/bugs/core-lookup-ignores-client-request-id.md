# A request was not found by the second of its caller's ids

Found by an independent tester (a model), area: core.

Trigger: a request with both `x-request-id` and `x-client-request-id`. `status --request` gave a 404 for the second.

Cause: only the first header was kept, and only if it was ASCII. Fix: both are kept, as UTF-8.

Test: `status_explains_a_request_and_survives_the_loss_of_nodes`, which now fails on 0.3.0. Cost: up to 512 more bytes for each recorded request.

The tester's script is `core-lookup-ignores-client-request-id.py`.
