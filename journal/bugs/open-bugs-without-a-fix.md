# Open bugs and their tests

One row for each entry of the README's [known issues](../../README.md#known-issues), in the same order. The README has the whole
trigger, the effect and what was tried.

Each test runs in CI and is expected to fail: with `should_panic` in Rust, and as a strict `xfail` in Python. `git grep NAME` finds it.
A fix makes it pass, which fails CI until the mark, the row and the README's entry are removed. "Cause only" means that the effect is
a delay or CPU time, which tests may not assert, so the test checks the count or the state that leads to it.

| Trigger | Tests | Limits of the tests |
| --- | --- | --- |
| **Lost data, and deletions that do not hold** | | |
| A snapshot starts after its original was lost | `a_deletion_waits_for_an_original_with_an_unreported_write` | |
| Nodes are cut off from a pending deletion | `nodes_that_are_cut_off_together_serve_no_deleted_block` | |
| A deletion covers an engine's own memory | `test_a_deletion_erases_the_memory_of_an_engine` | Only vLLM's. |
| SGLang attached the back end late, or runs tools | `test_a_deletion_covers_a_request_that_only_an_unpatched_api_server_has` | Only the attachment. |
| LiteLLM drops the salt | `test_a_deletion_by_salt_covers_the_requests_of_litellm` | |
| A version stops after a turn was deleted | `test_a_response_changes_its_version_after_an_earlier_turn_was_deleted` | |
| [A rollback stops the last upgraded gateway early](review-saves-rollback-loses-waiting-responses.md) | `test_the_last_upgraded_gateway_takes_the_responses_of_a_handover_before_it_exits` | A gateway with another store stands for 0.5.0. |
| [A gateway is lost during a first turn's creation](review-store-text-without-entry-stays.md) | `test_a_first_turn_stores_no_text_before_its_entry` | Only the order of the writes, and not the stop. |
| [A response is read during a restore](operator-restore-read-fences-response.md) | `test_a_read_during_a_restore_leaves_the_response_restorable` | |
| A gateway starts before an unrecorded store is mounted | `known_issue_a_store_that_no_scheduler_knows_waits_for_its_volume`, `known_issue_a_scheduler_with_an_empty_disk_still_lacks_the_rules_after_a_restart` | |
| A gateway starts and exits before its usage volume is mounted | `test_the_usage_records_of_a_gateway_that_starts_before_the_mount_are_kept`, `test_a_mount_immediately_after_a_remount_hides_no_record` | Needs root. |
| A gateway is killed, with usage records | `test_the_open_answer_of_a_killed_gateway_has_a_usage_record` | Only the kill. |
| **Wrong answers and bills** | | |
| A response of 0.5.0 is damaged | `test_a_damaged_response_of_release_0_5_0_is_not_returned` | |
| A slow save of 0.5.0 is adopted | `known_issue_release_0_5_0_can_repeat_the_save_of_a_background_response` | |
| A first save and its fence fail | `test_a_creation_that_fails_together_with_its_fence_is_not_billed` | |
| A gateway is [killed during a last save](history-completed-response-billed-as-cancelled.md), or [its fence fails](review-saves-failed-fence-bills-stored-answer.md) | `test_a_response_whose_gateway_is_killed_after_its_commit_is_billed_as_completed`, `test_a_stored_stream_whose_fence_fails_is_billed_as_completed` | Not the stream that stays open. |
| Usage files are collected by copying, and a volume is then mounted | `test_a_mount_does_not_repeat_records_that_were_collected_by_copying` | Needs root. The hour does not change. |
| A response in progress is read | `test_a_404_is_final_at_a_gateway_whose_clock_is_past_the_deadline` | Only the clock. |
| A node's addresses lead to another cluster | `known_issue_a_starting_node_with_one_address_refuses_another_cluster` | |
| A stream is resumed across a partition | `test_a_stream_that_is_resumed_across_a_partition_has_one_answer` | |
| Token ids outlast their version | `known_issue_token_ids_that_outlast_their_version_are_refused` | |
| One simulated label has two templates | `known_issue_gateways_with_one_simulated_label_in_their_configs_share_its_template` | |
| A template calls `repr` on new characters | `test_repr_in_a_template_follows_the_unicode_version_of_the_engine` | Skipped on Python 3.12. |
| A message has text and a tool call | `test_the_text_beside_a_tool_call_is_in_the_prompt` | |
| An event id is forged | `test_an_early_position_does_not_restart_a_choice_that_has_lost_its_lease` | |
| A prefill of several choices is abandoned | `a_hit_after_an_abandoned_prefill_counts_with_several_choices` | Not the shared prefill. |
| **Security** | | |
| API keys without certificates | `a_listener_on_the_port_of_a_node_receives_no_api_key` | |
| Admin traffic or a disk is read | `test_the_admin_token_of_a_cluster_with_certificates_needs_tls`, `test_a_stored_response_is_encrypted` | None for SSD blocks, or for a revocation, which has no interface. |
| A full key reads `/v1/cache` | `the_status_hides_the_names_of_workers` | |
| Handshakes fail | `failed_handshakes_do_not_exclude_a_pool_client_at_their_address`, `failed_handshakes_from_many_addresses_have_a_common_limit` | Cause only. |
| Tenants share an HTTP/2 connection | `an_http2_connection_reads_other_requests_while_a_body_waits` | Cause only. |
| A tenant fills the response store | `test_one_tenant_cannot_fill_the_response_store` | Needs root. |
| **Outages** | | |
| A tenant uses all its limits | `the_shares_of_one_tenant_fit_into_a_gibibyte` | |
| A gateway's memory grows | `known_issue_a_small_busy_gateway_returns_what_its_exited_threads_have_freed` | Cause only, and only the freed third of the growth. |
| A request crashes vLLM | `test_a_request_that_raises_a_runtime_error_crashes_one_engine` | |
| An LMCache server pauses | `test_no_step_waits_for_the_heartbeat_timeout_of_a_paused_server` | |
| Helm removes schedulers | `test_deletions_survive_the_removal_of_two_schedulers_in_one_upgrade` | |
| An added scheduler does not run | `known_issue_a_new_node_joins_the_only_scheduler_while_an_added_one_is_absent` | |
| SIGTERM with a stalled drive | `a_drain_of_a_nearly_stalled_drive_ends_in_a_clean_stop` | |
| A worker exits while every scheduler is down | `a_worker_that_exits_while_every_scheduler_is_down_is_expected_to_be_replaced` | |
| Other processes fill a worker's memory | `a_tier_cannot_outgrow_the_available_memory_between_two_checks` | |
| 8,000 tiny jobs a second | `an_admission_visits_few_of_the_queued_requests` | Cause only, and that is from reading the code. |
| `up` starts on a full volume | `up_starts_vllm_again_without_space`, `up_starts_without_space_in_a_directory_without_a_security_digest` | |
| [A heartbeat write is unanswered](review-store-burst-at-idle-gateway-fails.md) | `test_a_creation_outlasts_an_unanswered_heartbeat_write` | Only one creation. |
| Reads of one drive hang | `a_hung_drive_leaves_the_read_rate_of_the_others` | Cause only. |
| A pod cannot read its replicas | `test_a_scaled_away_worker_that_cannot_read_its_replicas_leaves_the_roster` | |
| Workers take a gateway's descriptors | `known_issue_many_workers_leave_descriptors_for_the_response_store` | Cause only, and only the store. |
| A container has a new store directory | `known_issue_a_new_container_starts_its_own_store_at_a_used_path` | |
| **Admitted requests that fail or are late** | | |
| Every scheduler dies | `a_request_that_follows_the_death_of_every_scheduler_is_refused_or_waits` | |
| First reads with a slow `fsync` | `known_issue_a_gateway_reads_the_outcome_of_another_without_a_sync` | Cause only. |
| A worker gets no CPU for 350 ms | `a_worker_that_stalls_for_350_milliseconds_keeps_its_requests` | |
| A truncation updates very many values | `a_truncation_updates_a_bounded_number_of_values_in_one_step` | Cause only. |
| Over 8 s of prefill must be repeated | `a_large_backlog_of_interrupted_answers_goes_before_new_requests` | |
| A zone is lost near the peak | `new_requests_get_the_capacity_of_the_surviving_zones_at_once` | |
| An elastic fleet loses every prefill worker | `a_refill_leaves_decode_memory_for_every_running_sequence` | |
| [A gateway with many failed creations is lost](review-store-lost-gateway-backlog-delays-recovery.md) | `known_issue_the_failed_creations_of_a_lost_gateway_are_recovered_last` | Cause only. |
| A waiting flex response has no workers | `test_a_waiting_flex_background_response_outlasts_its_workers` | |
| An engine or link becomes slow, or is cut | `the_first_request_on_a_slow_engine_is_refused_or_served`, `the_first_request_on_a_slow_link_is_refused_or_served`, `the_first_requests_after_a_cut_between_the_pools_are_refused_or_served` | |
| An answer is longer than predicted | `no_admitted_answer_is_too_long_for_its_deadline` | |
| Other work needs its worker | `another_tenant_does_not_slow_an_answer_past_a_distant_deadline`, `a_scheduler_protects_a_deadline_that_was_admitted_before_its_start` | |
| Zone links are saturated | `a_fleet_whose_zone_links_carry_few_blocks_a_second_refuses_the_requests_that_would_be_late` | |
| The schedulers are distant | `overload_costs_no_goodput_where_only_credit_admits`, `credited_requests_do_not_fail_with_a_scheduler_round_trip_of_450_milliseconds`, `credited_requests_do_not_fail_with_a_distant_scheduler_and_silent_standbys` | |
| Two adapters with `--max-loras 1` | `test_an_engine_whose_batch_cannot_hold_its_adapters_is_refused` | |
| An even rollout at load 0.9 | `an_even_rollout_at_rated_load_refuses_at_most_1_percent` | |
| An elastic rollout | `an_elastic_rollout_keeps_99_percent_of_the_requests_good` | |
| A preemption during a version's last drain | `an_answer_that_is_preempted_during_the_last_drain_of_its_version_resumes` | |
| A slow store, and only the instructions are cached | `test_a_follow_up_with_only_its_instructions_cached_is_priced_as_uncached` | |
| A long flex prompt waits for memory | `a_long_prompt_keeps_the_memory_that_frees_up_from_shorter_ones` | |
| A gateway with waiting flex requests is lost | `test_a_waiting_flex_stream_can_be_resumed_after_the_loss_of_its_gateway` | |
| A failure at the deadline is not saved yet | `test_a_stream_ends_by_its_deadline_while_its_failure_is_unsaved` | |
| Flex requests beside short deadlines | `flex_requests_do_not_affect_requests_with_short_deadlines` | |
| A baseline with little DRAM | `a_baseline_with_small_dram_fails_no_request_after_healing` | |
| **Late or needless refusals** | | |
| A rollout changes the vocabulary | `known_issue_token_ids_are_served_while_the_oldest_version_has_one_role` | |
| The oldest version crashes | `a_crashed_version_leaves_when_its_workers_never_return` | Cause only. |
| An idle decode worker is slow | `an_idle_and_slow_decode_worker_gets_all_choices_that_fit_its_memory` | |
| A fault hits two overloaded prefill workers | `two_prefill_workers_recover_from_a_fault_during_an_overload` | |
| 1,000 workers restart | | None. The cause is the schedulers' CPU time at that size, which the simulator lacks and tests may not assert. `benchmarks/restart_workers.py` measures it. |
| The scheduler's host pauses | `pauses_of_the_scheduler_at_rated_load_refuse_no_request` | Without a standby. With two, simulated pauses refused at most one request. |
| Early follow-ups after an outage | `new_arrivals_are_good_10_s_after_an_outage_at_rated_load_with_retries` | |
| Many overlapping faults | `seed_32000719_recovers_from_its_faults`, `seed_32007819_recovers_from_its_faults`, `seed_26009573_recovers_from_its_faults` | |
| A retry has no header | `retries_that_their_gateway_does_not_recognize_displace_no_first_attempt` | |
| Retries on a saturated link | `a_saturated_uplink_sheds_retries_before_first_attempts` | |
| DNS records are corrected at different times | `a_swap_whose_records_are_corrected_at_different_times_closes_no_connection` | |
| A gateway is paused or out of CPU | `a_paused_gateway_without_credit_refuses_nothing_after_50_milliseconds`, `large_bodies_are_refused_at_their_cutoff_without_decoding_the_rest`, `a_body_that_exhausts_the_body_memory_is_refused_within_50_milliseconds`, `the_decoding_of_a_burst_after_its_cutoff_is_bounded` | |
| A body has nearly 100,000 elements | `a_body_of_many_elements_is_judged_on_an_estimate_while_the_cores_are_slow` | |
| A long text repeats a tokenized prompt | `an_estimate_shares_the_computation_of_a_tokenized_prompt` | |
| A grammar is invalid | `test_an_invalid_grammar_is_rejected_before_admission` | |
| Flex requests with little DRAM | `flex_requests_fill_a_fleet_with_little_dram` | |
| **Rate limits** | | |
| Long answers follow short ones | `long_answers_stay_within_the_limit_after_bursts_of_short_ones`, `long_flex_answers_stay_within_the_limit_after_short_answers` | |
| [Several choices arrive together](review-choices-burst-is-refused-with-unused-limit.md) | `one_of_two_simultaneous_responses_gets_an_output_limit_that_fits_only_one` | |
| An answer of over a minute is resumed | `a_long_answer_counts_for_one_window_after_a_reconnection` | |
| Many stopped streams resume | `many_stopped_streams_stay_within_the_limit_at_a_gateway_that_has_measured_no_answer` | |
| Gateways have no common scheduler | `gateways_without_a_common_scheduler_share_a_limit` | |
| A killed gateway's answers are resumed | `a_resumed_answer_never_counts_twice` | |
| Background responses are adopted | `an_adoption_charges_the_tokens_that_no_gateway_has_counted` | |
| A gateway stops while the schedulers pause | `a_pause_does_not_extend_the_window_of_a_stopped_gateway` | |
| A flood of refused prompts | `a_cached_prompt_that_fits_is_admitted_during_a_flood_of_uploads` | |
| Long texts exceed the uncached limit together | `simultaneous_estimates_that_may_be_cached_are_admitted` | |
| Two requests are planned again at a limit | `one_of_two_requests_that_are_planned_again_gets_the_rest_of_a_rate_limit` | |
| **Cache lifetimes and misses** | | |
| A holder restarts, or needs its DRAM | `a_lifetime_outlasts_a_restart`, `a_lifetime_outlasts_a_request_that_needs_all_dram` | |
| A [later `developer` message](clients-developer-message-discards-cached-document.md) | `test_a_later_developer_message_keeps_the_cached_prefix` | |
| A reused salt's record is dropped | `a_truncation_keeps_the_keys_of_the_requests_that_reuse_a_salt` | |
| A [drive is absent](pool-absent-drive-loses-values-at-truncation.md) meanwhile | `a_returning_drive_keeps_the_values_that_followed_a_truncated_deletion` | |
| A sliding window's prefix is evicted | `test_an_evicted_prefix_is_stored_again_after_an_unlimited_local_hit` | |
| Prefill slows with the context | `the_late_blocks_of_a_prompt_outlast_early_ones_of_the_same_age` | |
| **Clients and the command line** | | |
| A gateway is killed during its drain | `the_requests_of_a_gateway_that_is_killed_during_its_drain_count_as_failed` | |
| A node leaves while a scheduler restarts | `a_worker_that_drains_during_a_schedulers_restart_causes_no_warning` | |
| Headers exceed 64 KiB | `an_http2_431_beyond_the_announced_size_has_a_request_id` | |
| A disconnect follows extra bytes | `known_issue_a_disconnect_after_extra_bytes_cancels_the_work` | |
| An error precedes its save | `test_an_error_that_precedes_its_save_has_the_number_of_its_replay` | |
| A pool client has few descriptors | `connections_that_fit_in_the_free_descriptors_are_kept` | |
