# A tool call's `arguments` took gigabytes

Found by an independent tester (a model), area: gateway. Script: `security/gateway-tool-arguments-exhaust-gateway.py`.

Two gzip requests of 31 KB raised the peak memory by 3 GB. They now raise it by 41 MB.

Cause: the scanner counts `arguments` as one string, and it was then parsed with no limit on its elements.

Fix: the scanner counts the JSON in all `arguments` of a request before it is parsed, against the limits of a body.
Invalid JSON still becomes an empty object, whatever its size, because a model can write it. Rendering a body of over 4
MiB counts as a long step, so only one runs at a time.

Test: `tool_arguments_have_the_limits_of_a_body` in `crates/gateway`, which fails without the fix. Cost: a chat whose
valid arguments have over 100,000 symbols together gets a 400.
