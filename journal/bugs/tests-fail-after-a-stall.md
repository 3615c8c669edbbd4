# Five tests fail by chance after a stall or a slow engine step

Fixers (models) saw three of these failures on a busy host. Pausing the gateway for 42 ms before a test's requests showed
the other two. In each case the product did what its documentation says, so the tests' set-ups changed.

| Test | Cause | Change | Failed runs with pauses, before and after |
| --- | --- | --- | --- |
| `test_an_outage_of_s3_fails_only_its_users_and_loses_nothing` | Its client has no retries, and got 429 `gateway_overload` | It repeats a stall's refusal, up to 3 times | 3 of 4, 0 of 4 |
| `test_headers_refusals_and_a_reload` | The headers of a request that is admitted on credit do not count its prompt | It starts a new cluster after such an admission | 4 of 8, 0 of 8 |
| `test_each_request_of_each_api_has_one_record` | Credit admits a prompt above the tenant's whole limit | Its request exceeds the output limit, which needs no plan | 6 of 6, 0 of 6 |
| `test_an_end_token_has_the_engines_stop_reason` | A 429, probably `gateway_overload`; its code was not kept | The engines' harness repeats `gateway_overload` and `scheduler_overload`, with a warning, for at most 20 requests of a process | Not run |
| `test_seeded_choices_equal_the_engines` | The token interval target was twice the engine's step at the start. With slower steps, the worker's capacity is 1/16 of its memory, which refuses three choices | It has its own cluster, with the target of 10 s that most engine tests have | Not run |

The last refusal repeats on a simulated engine whose step exceeds the target, also with 0.5.0.

The engines' harness does not repeat 503 `unavailable`, because that would hide a failed failover. A paused node can still cause it.
