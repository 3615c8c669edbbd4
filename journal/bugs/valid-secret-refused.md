# A secret that contains a setting's name was refused

**Found by** an independent tester (a model) of the operator's tools. There is no script.

**Symptom.** `--admin-token my-admin-token-abcdefgh==` was refused as several joined arguments, and so were such values of `--api-key` and
`--set security.admin_token=`. 0.3.0 accepts them.

**Cause.** The search for [misplaced secrets](ledger-config-text-secret-in-error.md) also read the secrets themselves, and took Base64 padding for an assignment.

**Fix.** Where a secret belongs, a name counts only after a comma, a semicolon or whitespace. Skipping those values altogether would accept
`--set security.admin_token=a,security.api_keys=[...]` as one token, and start a cluster without keys.

**Test.** `a_secret_may_contain_the_name_of_a_setting`.

**Second fix.** A secret with `,api_key=` was still refused. The check now applies only where a node would lose a setting: in
`--set`, before the name of a real setting, and outside TOML's quotes. A wrong `--admin-token` or `--api-key` only makes its
command fail. Test: `a_secret_may_contain_a_comma_before_the_name_of_a_setting`, which was an expected failure.

**Cost.** In `--set`, a secret that contains `,security.api_keys=` needs TOML's quotes. Nothing on the request path.
