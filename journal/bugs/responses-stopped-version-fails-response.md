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
