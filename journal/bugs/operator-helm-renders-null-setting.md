# The chart passed a null setting of a tenant to the nodes

**Found by** an independent tester (a model), area: the operator's tools. It was a lead without a script.

**Symptom.** `--set tenants.X.weight=null` rendered the flag `--set=tenants.X.weight=null`.

**Cause.** Helm removes a null key only if `values.yaml` has it.

**Fix.** The template skips null values.

**Test.** `test_null_removes_a_setting_of_a_tenant`.
