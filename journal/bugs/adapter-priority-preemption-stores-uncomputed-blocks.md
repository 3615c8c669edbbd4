# With vLLM's priority policy, the connectors saved blocks that were never computed

**Found by** an independent tester (a model) of the clients and adapters. Script: the tester's `adapter-priority-preemption-stores-uncomputed-blocks.py`.

**Symptom.** Urgent requests preempted long prompts on an engine with `--scheduling-policy priority` and `KvfleetPoolConnector`. A second engine then
hit those prompts in the pool, and answered 7 of 30 wrongly. Without a connector, only the first engine was wrong.

**Cause.** vLLM 0.33 enters a step's blocks in its prefix cache when it schedules them. The priority policy can preempt their request in the same step, and
leaves them there. The resumed request hit them, and the connector saved them.

**Fix.** In an engine with any of kvfleet's connectors, the plugin evicts a preempted request's blocks beyond its computed tokens. Both engines of the script
then answer 30 of 30 prompts correctly.

**Rejected.** Refusing the policy at start would refuse ordinary use.

**Test.** `test_a_preempted_request_leaves_only_computed_blocks` in `tests/engines/test_vllm_preemptions.py` runs vLLM's scheduler.

**Cost.** Each preemption lists its request's blocks, which was not measured.
