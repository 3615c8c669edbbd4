# The adapters' tests without their fixes

Some tests of LMCache and SGLang since 7997283 had never been seen to fail. Each row is one change to a copy of the package, and the tests that then failed.
Names omit `test_`.

| Removed | Failed |
| --- | --- |
| The L2 adapter's comparison of epochs | `later_lmcache_steps_store_nothing_after_a_deletion`, `a_preempted_request_keeps_its_lmcache_keys_after_a_deletion`, `a_deletion_covers_a_request_before_its_lmcache_lookup` |
| The start time of a request's first step | `later_lmcache_steps_store_nothing_after_a_deletion` |
| The epoch in LMCache's salt | `a_deletion_changes_the_local_keys_with_lmcache`, and with real servers `lmcache_separates_adapters_and_resets` |
| The epoch in vLLM's salt | `a_deletion_changes_the_local_keys_with_lmcache` |
| The clearing of `skip_reading_prefix_cache` | `a_request_that_reads_no_cache_waits_for_its_lmcache_keys` |
| The log's start in the salt | `deleted_blocks_stay_unreachable_in_local_caches` |
| The check of a model's file versions | `lmcache_misses_its_own_objects_after_a_change` |
| The hook on an engine's registration | `lmcache_identifies_a_model_when_its_engine_registers` |
| The commit in the digest | `lmcache_keys_cover_the_revision` |
| The gathering of SGLang's ranks | `ranks_with_equal_pages_identify_the_whole_model` |
| The start times of SGLang's requests | `a_deletion_covers_every_earlier_request`, `a_later_request_stores_behind_a_prefix_with_an_earlier_lookup` |
| The experts after a change of files | `keys_cover_the_loaded_model` |
| The model's files in SGLang's keys | `keys_cover_the_loaded_model`, **only after a repair** |
| The hook on SGLang's messages | `servers_share_pages_before_and_after_a_deletion`, `a_deletion_covers_the_radix_cache`, its variant after a detachment, `a_tenant_deletion_covers_the_radix_cache_of_embeddings` |

The repaired test had only created a file, which changes the key by adding the experts. It now also changes that file's contents.

## Triton

`.ci/engines` gave triton to every test file that mentions LMCache, although vLLM's CPU installation has none. vLLM disables a triton without a CPU
back end, so its `HAS_TRITON` was false either way. PyTorch's `has_triton_package` differed. Only SGLang's tests get triton now.

**Cost.** None.
