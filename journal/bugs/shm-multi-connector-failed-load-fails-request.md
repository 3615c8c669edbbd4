# Inside a `MultiConnector`, a failed load fails its request

**Found by** an independent tester (a model) of the LMCache fixes. Script: the tester's `shm-multi-connector-failed-load-fails-request.py`.

**Symptom.** With `KvfleetPoolConnector` or `KvfleetLMCacheConnector` as a part, a failed load gave a 500. Alone, both recompute.

**Cause.** The connectors check or set the policy in their own copy of the configuration. vLLM's scheduler reads the outermost one, whose default is `fail`.

**Fix.** The front end's hook sets the outermost policy.

**Test.** `test_the_scheduler_gets_the_load_failure_policy_of_a_kvfleet_part`.

**Cost.** None.
