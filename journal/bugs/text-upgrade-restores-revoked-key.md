# The first `up` after an upgrade made a removed API key valid again

Found by an independent tester (a model), area: the gateway's text. Script: `text-upgrade-restores-revoked-key.py`.

Trigger: under `up` of 0.3.0, replace a key in `generated-config.toml` and reload. Stop it, and run the same command with 0.4.0.

Cause and fix: see `operator-up-restores-revoked-key.md`. Without a digest, `up` refuses a `[security]` section that differs from the generated one.

The refusal stays, because no start is safe. These two histories leave the same content in the directory, and end with the same command:

| Under 0.3.0 | The new command has | Must be invalid |
| --- | --- | --- |
| The command had key A, and the operator edited the generated file to B. | A | A |
| The command had key B, and nothing was edited. | A | B |

Either choice makes a revoked key valid in one of them, and no key is common to both sections. File times would tell them apart, but a copy or a restore
changes those. Keeping the edit with a warning would pass the script, and leave B valid in the second history.

The script reads the refusal as a failed setup. A copy requires the refusal to name `[security]` and no key, follows its instruction to make the sections
equal, and then requires 401 for the removed key and 200 for the new one. It accepts no warning in place of that.

Test: `an_edited_api_key_lasts_until_the_given_keys_change`. Cost: one manual step, only if the two sections differ at the upgrade.
