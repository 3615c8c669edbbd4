# A queued SGLang request stored its pages after a deletion

Found by an independent tester (a model) of the clients.

**Symptom.** A request's lookup missed, its salt was deleted, and SGLang repeated the lookup while the request waited. Another
server then found its pages.

**Cause.** Each lookup opened a new scope for its keys.

**Fix and cost.** A store's scope dates from its request's arrival; see `adapters-running-requests-store-after-deletion.md`.
The tester's script made only the back end's calls, which do not show which request a page belongs to, so it still fails. It passes
once it also inserts a request into SGLang's radix cache, as a server does.

**Test.** `test_a_deletion_covers_every_earlier_request` in `tests/engines/test_sglang_server.py`.

The tester's script is `client-sglang-queued-request-stores-after-deletion.py`.
