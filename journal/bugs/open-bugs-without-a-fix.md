# Open bugs without a fix

An independent tester (a model) found each of these on 0.5.0, in the area given, and wrote a script of that name. No fix
was tried, except where the table says so. The causes are the testers', mostly from reading the code. The README's
[known issues](../../README.md#known-issues) give the triggers and effects.

The tests are strict expected failures in `tests/python/test_known_issues_*.py`.

| Script | Area | Cause | Test |
| --- | --- | --- | --- |
| `clients-developer-message-discards-cached-document` | Clients | In a chat, system messages are merged at the start, [deliberately](clients-developer-message-discards-cached-document.md). | `test_a_later_developer_message_keeps_the_cached_prefix` |
