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
