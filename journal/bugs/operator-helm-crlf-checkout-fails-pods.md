# No pod started from a chart with CRLF line endings

**Found by** an independent tester (a model), area: the operator's tools. Script: `operator-helm-crlf-checkout-fails-pods.py`.

**Symptom.** After a clone with `core.autocrlf=true`, the init container failed with `set: Illegal option -`.

**Cause.** The ConfigMap had the scripts unchanged.

**Fix.** The template converts their line endings. A `.gitattributes` would not have covered an editor or an archive.

**Test.** `test_a_checkout_with_crlf_renders_the_same_objects`.
