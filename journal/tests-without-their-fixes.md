# Tests that had never been seen to fail

These tests were written after their fixes. A model turned off each fix in a temporary build, one at a time, and ran its test. Every one failed, so none needed a repair.

| Test | What was undone | Failure |
| --- | --- | --- |
| `urgent_steps_measure_the_token_density_of_a_text`, the sparse-then-dense text | Samples come only from the first 40 KB | 85,244 tokens for 640,000 |
| `estimates_share_the_keys_of_a_common_prefix_within_a_namespace` | Random keys; keys without the namespace; keys without the text | 0%, 100% and 100% in common |
| `several_addresses_need_a_default_route` | No preference for the default route; no error for a tie | The wrong address; no error |
| `a_flood_is_delayed_and_then_refused_unless_its_address_has_a_node` | No limit; a queue of 1 s; no exemption | 10,000 at once; 1,274 accepted; a node refused |
| `an_unanswered_probe_ends_before_a_longer_timer` | The probe's timeout | The query still waits |
| `an_invalid_value_is_quoted_unless_it_may_hold_a_secret` | `redact_invalid_value` | The secret is quoted. An earlier case fails first, so the case of 50a67cd was also run alone. |
| `deleted_values_leave_the_transfer_buffers`, with the check of 50a67cd | Every get misses; sent bytes are not zeroed | No get returns the value; 816 bytes remain |

Two tests had become less strict:

- `a_failed_decommission_of_a_paused_worker_has_no_effect` matched "connected", as several errors do. It again requires the warning that the handover may go on.
- `a_node_on_the_only_schedulers_host_does_not_advertise_loopback` asked the code under test whether the host has a network. It is now two tests
  (`bugs/server-advertise-on-scheduler-host.md`). The first fails without the replacement, and the second with an empty list of interfaces.

**Cost.** None.

## Release 0.6.0

A model that wrote none of these tests undid each fix in a temporary build. Every test failed.

| Test | What was undone | Failure |
| --- | --- | --- |
| `a_job_waits_for_the_holder_only_until_that_drive_is_lost` | A lost holder keeps the lock | The other drive's job times out |
| `no_key_makes_the_parser_read_a_string_as_json` | `axum` has its feature `json` | The object becomes the number 1 |
| `workers_beyond_their_reserve_take_descriptors_from_the_clients` | A fixed reserve; no withheld permits | 683 descriptors for 364; too many permits |
| `a_large_deletion_fits_the_queue_of_a_control_connection` | No limit on a report's events | A report of 19,601,108 bytes |

The tests of the lock and the reserve cover those types alone, and not the calls from the worker and the HTTP server.

It also checked the tests that had changed since 0.5.0:

| Test | Change | Outcome |
| --- | --- | --- |
| `overlapping_pins_do_not_delay_the_confirmation_after_missed_records` | No check that the first pin delays the confirmation | Restored. Its steps of 1 s reached the new pin timeout, so it passed even if an unpin never ended a round's wait. It now also runs within the timeout, and fails then. |
| `a_gateway_that_stalled_past_the_cutoff_admits_only_within_its_credit` | Any refusal within 40 ms, and no check of `is_credited` | Restored: `GatewayOverload` at exactly the new cutoff, and the flags of both plan requests. It fails without `is_credited`. A second test has the original assertions at a stall of 40 ms, where the refusal is still immediate. |
| `small_fleets_recover_from_overlapping_faults` | Any of 3 seeds could fail | A test for each seed. Seed 32002865 passes, which the first seed's failure had hidden. |
| `a_fleet_whose_zone_links_carry_few_blocks_a_second_refuses_the_requests_that_would_be_late` | Any of 5 latencies could fail | A test for each. All fail, with 90 to 95% good. |
| `credited_requests_do_not_fail_with_a_distant_scheduler_and_silent_standbys` | Any of 75 cases could fail | 67 must pass, and 8 are separate expected failures, as is a further one at 210 ms. |
| `a_paused_gateway_without_credit_refuses_nothing_after_50_milliseconds` | A scheduler refuses the request | Justified. The gateway now asks a scheduler, so only that refusal shows the open bug. The pause and the limit are the same. |
| `a_fifth_of_the_open_requests_resume_at_a_time` | Plans arrive before the count of 100 | Justified, since only 64 resumptions plan at a time. The count before any plan is checked again. |
| `a_second_without_requests_does_not_restart_the_deferral_of_a_refill` | Second 16 instead of 17 | Justified and as exact. Second 15 is idle, and no longer delays the confirmation. |
| `a_large_fleet_reports_less_often_and_least_to_a_standby` | 60 added workers instead of 124 | Justified, since the threshold went from 128 to 64. It now runs both sizes. |
| `a_directory_keeps_its_used_budget_which_delays_no_erasure` | 12 blocks instead of 30, and metadata without the records | Justified. The budget now has the records, and the test fails without them. |
| `test_the_transfers_of_an_unknown_rank_or_a_failing_handler_get_replies` | A second case | Read, not run. The first case is the original test. All four of LMCache's handlers call the method that raises in the second. |

The separate expected failures depend on their histories. After a change to scheduling, one may pass or another case fail; then count the failing cases before and after it.
