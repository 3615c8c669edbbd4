# A new directory at the path of a used store failed every stored response

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-local-directories-at-one-path-fail.py`.

**Symptom.** 502 until an operator created `conversations`: after `rm -r responses` between two runs of `kvfleet up`, and in a new container with a directory of its own.

**Cause.** The [check for an absent volume](store-gateway-starts-before-mount.md) knows a store by its path alone.

**Fix.** `up` creates `conversations` whenever it creates its own `responses` in a state directory that has run before. Doing so in the first run
too marked the store as used before any write, so that no volume could be mounted there afterwards.

**Test.** `test_up_starts_an_empty_store_after_the_removal_of_its_own` and `test_an_empty_volume_can_replace_a_store_without_a_write`, which fail
without the first and the second rule.

**Not changed.** The script, which gives a gateway a new file system, still fails. That is the same as an absent volume to the gateway, and all gateways must share the store.
Undoing the check would lose confirmed writes again. The upgrade notes name the case, and
`known_issue_a_new_container_starts_its_own_store_at_a_used_path` is an expected failure.
