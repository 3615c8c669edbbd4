# A client that was still uploading lost its error

Found by an independent tester (a model), area: core. It includes the 431 of L21.

Trigger: with `gateway.max_connections=4`, a fifth client uploads 400 KB at 1 MB/s before it reads. It got a broken pipe, and now gets its 429.

| Lost response | Cause | Fix |
| --- | --- | --- |
| 429, and any error during a drain | hyper's graceful shutdown closes at once after a last response | It waits until the body is discarded |
| 413 and 415 after 10 s | Discarding had a total timeout | It has the minimum rate and the longest duration of a valid upload |
| 431, and 400 for invalid headers | hyper answers without a body or an id, and closes with unread input | That write is replaced by a normal error, and the input is discarded |

hyper has no hook for its own responses. A higher limit in hyper with a check in the router would only move the problem. The `h2` crate
writes its 431 into an HPACK stream, which cannot be rewritten, so that one still has no body; `docs/api.md` says so.

Test: `connections::a_client_that_reads_only_after_a_slow_upload_gets_its_error`, which fails on 0.3.0.

The tester's script is `core-excess-connection-loses-429.py`.
