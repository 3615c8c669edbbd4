# A stale prompt format stopped the next rollout

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-stale-format-stops-serving.py`.

**Symptom.** `api.chat_template` changed under the gateways' own label. A gateway that restarted with the next version then gave 503 for
every request.

**Cause.** The label's format had been bound before it became the gateways' own, and nothing updated it.

**Fix.** A gateway releases a format of its own label that differs from its config. It does so once per process, so that it does not compete
with gateways that bind the workers' format again.

**Test.** `a_gateway_releases_another_format_of_its_own_label_once`.

**Cost.** Other gateways then load the label's description again, and take the template of its present workers.
