# A type error in [security] logged the secret

Found by an independent tester (a model), area: operator's tools. Script:
`security/operator-config-error-logs-secret.py`.

`api_keys = ["KEY"]` and similar mistakes wrote the key to the log of every node.

Cause: serde's messages quote the unexpected value or field name. `--set` had the same fault, and also printed
everything before the first `=`.

Fix: an error under `security` keeps its line, its key and what was expected, and nothing of the input.

Test: `errors_hold_no_value_of_the_security_section` in `crates/config`, which fails without the fix. No cost.

A tester (a model) of the fix found that `security = ['KEY']` and a `--set` without a section still printed the value. Both are
fixed and in that test. A secret that is given as a stray argument is still quoted by the command-line parser.
