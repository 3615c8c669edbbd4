# An error quoted a secret after a misspelled key

**Found by** an independent tester (a model) of the gateway and admission. Script: the tester's `ledger-config-text-secret-in-error.py`.

**Symptom.** The errors of `--config "$(cat file.toml)"` and of `--set hardware.dram_capacity=1GB,security.admin-token=SECRET` quoted the secret.

**Cause.** Only the exact names of the keys were recognized. The fix of [the comma-joined secret](marker-comma-joined-secret-in-error.md)
had since covered a file's text with correctly spelled keys.

**Fix.** `find_secret_names` recognizes an assignment to any key of `security`, the header `[security]`, and the two secrets' names with `_`, `-`
or no separator, in the singular or plural. Matching those words anywhere would refuse ordinary paths such as `/etc/security/kvfleet.toml`.

**Test.** `a_secret_is_recognized_by_a_misspelled_key`, which fails on bf89039.

**Cost.** Any other argument that contains `api_key=` or the like is refused. Nothing on the request path.
