# Open bugs without a fix

An independent tester (a model) found each of these on 0.5.0, in the area given, and wrote a script of that name. No fix
was tried, except where the table says so. The causes are the testers', mostly from reading the code. The README's
[known issues](../../README.md#known-issues) give the triggers and effects.

The tests are strict expected failures in `tests/python/test_known_issues_*.py`.

| Script | Area | Cause | Test |
| --- | --- | --- | --- |
| `clients-developer-message-discards-cached-document` | Clients | System messages are merged at the start, [deliberately](clients-developer-message-discards-cached-document.md). | `test_a_later_developer_message_keeps_the_cached_prefix` |
| `operations-usage-memory-grows-with-answers` | Operations | Every answer's record stays in one map, also for totals. | `test_the_memory_of_usage_totals_does_not_grow_with_the_answers` |
| `clients-messages-stream-loses-cache-usage` | Clients | `message_start` has no cache usage. | `test_a_streamed_message_reports_the_lifetime_of_its_writes` |
| `suspects-bench-false-wrong-tokens` | Suspected bugs | The check uses the block size of the drawn deployment, not of the one that answered. | `test_bench_verifies_two_versions_with_different_block_sizes` |
