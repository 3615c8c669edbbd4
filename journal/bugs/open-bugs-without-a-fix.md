# Open bugs without a fix

An independent tester (a model) found each of these on 0.5.0, in the area given, and wrote a script of that name. No fix
was tried, except where the table says so. The causes are the testers', mostly from reading the code. The README's
[known issues](../../README.md#known-issues) give the triggers and effects.

The tests are strict expected failures in `tests/python/test_known_issues_*.py`.

| Script | Area | Cause | Test |
| --- | --- | --- | --- |
| `tenants-paused-choices-escape-output-limit` | Tenants | A disconnect refunds the charge, and a resumption checks no limit. | `test_resumed_choices_stay_within_the_output_limit` |
| `tenants-short-answers-disable-output-limit` | Tenants | Nothing bounds the `max_tokens` that predictions admit. | `test_long_answers_after_short_ones_stay_within_the_output_limit` |
| `tenants-background-reconnection-escapes-output-limit` | Tenants | Each attachment takes the next 60 s as paid. | No test yet: it takes over a minute. |
| `tenants-long-answer-charge-lapses-each-minute` | Tenants | A charge is renewed only after it has expired. | No test yet: it takes over a minute. |
| `clients-cached-follow-up-blocks-tenant` | Clients | An estimate is charged as wholly uncached. | `test_a_cached_text_is_not_charged_as_uncached_while_it_is_tokenized` |
| `clients-developer-message-discards-cached-document` | Clients | System messages are merged at the start, [deliberately](clients-developer-message-discards-cached-document.md). | `test_a_later_developer_message_keeps_the_cached_prefix` |
| `operations-usage-memory-grows-with-answers` | Operations | Every answer's record stays in one map, also for totals. | `test_the_memory_of_usage_totals_does_not_grow_with_the_answers` |
| `clients-messages-stream-loses-cache-usage` | Clients | `message_start` has no cache usage. | `test_a_streamed_message_reports_the_lifetime_of_its_writes` |
| `suspects-bench-false-wrong-tokens` | Suspected bugs | The check uses the block size of the drawn deployment, not of the one that answered. | `test_bench_verifies_two_versions_with_different_block_sizes` |
