# A worker with another template passed its health check

Found by an independent tester (a model) of the operator's tools, in the note of `operator-crlf-template-refuses-model`.

A rolling restart with a changed template went through. The model then failed at the gateways' next restart, since no worker had the label's template.

**Cause.** A running gateway confirmed every worker of a loaded deployment, without its description.

**Fix.** The gateway sends the label's prompt format before the confirmation. A worker with another one ignores the confirmation, and logs the cause.

**Test.** `a_label_keeps_its_first_template_at_every_gateway_until_it_is_released` waited for such workers to become healthy. It now requires that they
are not, and that one is after the label's release.

**Cost and limit.** A starting worker hashes its tokenizer. One whose tokenizer only the gateways have cannot check it.
