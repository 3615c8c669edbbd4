# SGLang's pages after an erased prefix never hit

Found by an independent tester (a model) of the adapters and pool clients.

After the deletion of an unrelated salt, a second back end found 0 of the 16 pages of each new document that followed a
system prompt in `prefix_keys`. It was a regression from `connectors-salt-deletion.md`.

**Cause.** The deletion erased the system prompt's pages, which SGLang does not store again while its radix cache has
them. The lookup counted from the chain's first key, and stopped at that gap. An eviction has the same effect.

**Fix.** The lookup counts from the first page that SGLang asks for, with the client's new `look_up_from`.

**Test.** `tests/engines/test_sglang.py`: `test_pages_after_a_deleted_prefix_are_hits`.

**Cost.** None.

The tester's script is `adapters-sglang-misses-after-any-deletion.py`.
