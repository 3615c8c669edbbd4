# A background response failed when its model version stopped

**Found by.** A developer (a model), from the code.

**Symptom.** It failed at its deadline although another version of its model was serving, with or without the loss of its
gateway.

**Cause.** The store had only the prompt of one version.

**Fix.** The store also has the request's other fields, and a restart [prepares it again](../background-recovery.md) as a
new generation.

**Test.** `test_a_response_completes_on_another_version`.

**Cost.** The fields, with `cache_salt`, are stored until the outcome. The `x-model-version` of the creation can name a
version that did not give the answer, and a replay of a later generation has no such header.

## After the deletion of an earlier turn

The request could not be prepared again, so the response waited for its own version. A version with the same tokenizer, template, `[api]` section, block size
and context limit now takes the stored prompt. Its keys are those of the first version, so it bypasses the cache. The test is
`test_a_response_changes_its_version_after_an_earlier_turn_was_deleted`, whose case with another block size is expected to fail.

Another tokenizer or template needs the deleted text, and keeping that would break the deletion. For another block size, the simulated engine's prompt has only
hashes. A request that the other versions reject has no answer but from its own, so waiting until the deadline is its only chance.
