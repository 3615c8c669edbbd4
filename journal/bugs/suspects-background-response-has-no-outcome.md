# A background response without a lease was lost with its gateway

Found by an independent tester (a model) of suspected bugs. Script: `suspects-background-response-has-no-outcome`.

A response that waited in the flex queue, or whose gateway and decode worker were killed together, read as `in_progress` until
its deadline and then as `failed`.

**Cause.** Only a worker's offer of a lease made another gateway take a response.

**Fix.** Gateways keep entries and heartbeats in the store, and restart a lost response from its stored prompt.
[The design](../background-recovery.md) has the alternatives and what remains. The script's two responses end after 5.9 and 5.8 s.

**Test.** `tests/python/test_background_recovery.py`: `test_a_response_that_loses_its_gateway_and_worker_completes_without_a_request`,
`test_a_waiting_flex_response_outlives_its_gateway_and_its_closed_readers` and `test_no_stream_joins_two_generations_of_an_answer`.
`tests/engines/test_vllm_apis.py`: `test_a_sampled_background_response_without_a_lease_starts_again`.

**Cost.** Two more objects for each background response, which are written beside the others, and one more write before each attachment.
Each gateway lists `owners/` once a second, and writes a heartbeat once a second while it has background responses.
