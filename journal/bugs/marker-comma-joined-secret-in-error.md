# An error quoted a secret that a comma joined to another setting

**Found by** an independent tester (a model) of the latest fixes. Script: the tester's `marker-comma-joined-secret-in-error.py`.

**Symptom.** The errors for `--set hardware.dram_capacity=1GB,security.admin_token=SECRET`, for the same with `;`, and for
`--config security.admin_token=SECRET` quoted the secret.

**Cause.** `reject_joined_secrets` split arguments only at whitespace, and ignored the first word.

**First fix.** It also splits at `,` and `;`, and refuses a secret's assignment as the value of any flag but `--set`.
Any other separator still let the secret through.

**Fix.** No separator is listed. `find_secret_names` recognizes the key, environment variable or flag that sets a secret after any text, and such
an argument is refused. A path like `security.api_keys.toml` stays valid. The same mistake was in config files: a multi-line string that absorbed
the `[security]` section was quoted as another key's value. An error from loading a configuration now ends before such an assignment.
A secret without its name, given as another flag's value, cannot be recognized.

**Test.** Four more cases in `an_invalid_value_is_quoted_unless_it_may_hold_a_secret`.
`a_secret_is_recognized_after_any_character` fails on bf89039, and `a_value_that_has_absorbed_the_security_section_is_not_quoted` without `redact_error`.

**Cost.** Any other argument that contains `admin_token=` or the like is refused, and such a config error loses its end. Nothing on the request path.
