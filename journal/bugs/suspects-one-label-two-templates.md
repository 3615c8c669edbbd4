# Two gateways built different prompts for one label

**Found by** an independent tester (a model) of suspected bugs. Script: `suspects-one-label-two-templates.py`.

**Symptom.** Simulated workers of one label had two chat templates. After restarts, one gateway built 7 prompt tokens and the other 3.

**Cause.** The id of a simulated deployment omits `[api]`, and each gateway took the description from any worker.

**Fix.** A label is [bound to a digest](../traffic-rule-order.md) of its tokenizer and template. A starting gateway tries the workers until
one has that digest. The script and its control exit 0.

**Test.** `a_label_keeps_its_first_template_at_every_gateway_until_it_is_released`.

**Cost.** A new template needs a new version or a release. Once no worker has the first template, a restarted gateway gives 503 for the
label and logs why.

**A bug of the fix.** That test failed once on a busy machine. A gateway learned of a release while it loaded a description with the old
template, and then bound the label to that template again. It now discards a load whose binding has changed. The race did not show in
116 further runs before the change, so no test forces it.

**What remains.** The label of a gateway's own `[model]` follows that gateway's config. With the simulated engine, 0.5.0 let only the gateways have the template, so
taking it from the workers would change the prompts of such clusters. Putting it in the deployment's id would separate the releases in a rolling upgrade. Refusing
the later gateway would stop a rolling change of the template. None of these was built.

While gateways with two templates run, a chat has one prompt only if some of them refuse it or use a template that is not in their config. Every rolling
change passes through that state. Refusing at the old gateways would put all chats on the first new one. Passing the newest template through the schedulers would let one
gateway that restarts with a stale file change every prompt of the cluster, and would reach neither a gateway that is cut off nor one of 0.5.0.
`known_issue_gateways_with_one_simulated_label_in_their_configs_share_its_template` is expected to fail.

A worker with another template now fails `/health`, for which the script waits, so that stops in its set-up. A copy that omits this wait for
those two workers holds, and still fails on 0.5.0.

No sound rule lets the script run unchanged. It starts two workers with the other template under new names, restarts them, waits for their `/health`
and stops the first workers. A rollout that adds pods before it removes the old ones does the same, so a rule that passes one passes the other.

| Rule for a worker with another template | Why it fails |
| --- | --- |
| Fail only if its data directory has had the label's template | An added pod, or one without a volume, has an empty directory. |
| Fail only in its first start | Kubernetes restarts a container whose startup probe fails. |
| Fail only while fewer than two matching workers remain | The two roles roll at once, so the last two can stop together. |
