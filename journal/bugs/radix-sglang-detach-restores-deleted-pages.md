# Deleted pages of SGLang's radix cache hit again after a detachment

Fixed. Found by an independent tester (a model) of the engines' own caches, with `radix-sglang-detach-restores-deleted-pages.py`.

**Symptom.** Send a prompt with a salt, delete the salt, call `DELETE /hicache/storage-backend` and repeat the prompt. It had 320 cached tokens.

**Cause.** Without a back end, `EpochQueue` left the salt unchanged. That is the key from before the salt's first deletion.

**Fix.** A detached server derives each salt from its number of detachments.

**Test.** `test_a_deletion_covers_the_radix_cache_after_a_detachment` runs a real server, and fails without the fix.

**Cost.** The radix cache is cold after a detachment. Until the server attaches the back end again or restarts, the hashes in its KV events
and its keys in another back end differ from those of a server that never detached.
