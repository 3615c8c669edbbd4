# An error quoted a secret that a comma joined to another setting

**Found by** an independent tester (a model) of the latest fixes. Script: the tester's `marker-comma-joined-secret-in-error.py`.

**Symptom.** The errors for `--set hardware.dram_capacity=1GB,security.admin_token=SECRET`, for the same with `;`, and for
`--config security.admin_token=SECRET` quoted the secret.

**Cause.** `reject_joined_secrets` split arguments only at whitespace, and ignored the first word.

**Fix.** It also splits at `,` and `;`, and refuses a secret's assignment as the value of any flag but `--set`.
By reading, other separators are still not recognized.

**Test.** Four more cases in `an_invalid_value_is_quoted_unless_it_may_hold_a_secret`.
