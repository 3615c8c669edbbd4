# After any deletion, SGLang's chats with a short question were not stored

Found by an independent tester (a model) of the clients.

**Symptom.** A system prompt was looked up, and an unrelated salt deleted. Later chats with that prompt and a question below
`prefetch_threshold`, for which SGLang makes no lookup, stored nothing.

**Cause.** Their pages took the scope of the system prompt's old lookup.

**Fix and cost.** A store's scope dates from its request's arrival; see `adapters-running-requests-store-after-deletion.md`.
The tester's script made only the back end's calls, which do not show which request a page belongs to, so it still fails. It passes
once it also inserts a request into SGLang's radix cache, as a server does.

**Test.** `test_a_later_request_stores_behind_a_prefix_with_an_earlier_lookup` in `tests/engines/test_sglang_server.py`.

The tester's script is `client-sglang-short-prompts-never-stored.py`.
