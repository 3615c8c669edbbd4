# The next `up` made a removed API key valid again

Found by an independent tester (a model), area: operator's tools. Script: `operator-up-restores-revoked-key.py`.

Trigger: replace a key in `generated-config.toml` and reload, as documented, then stop `up` and run the same command
again.

Cause: `up` overwrote the file from its flags at every start.

Fix: `up` saves a digest of the `[security]` section that it was given. If only the generated file has changed since,
its section is kept; if both have changed differently, `up` refuses to start. A directory of 0.3.0 has no digest, so its
first start refuses a
difference; it first used the flags, which an independent tester (a model) showed with `text-upgrade-restores-revoked-key.py`.

Test: `an_edited_api_key_lasts_until_the_given_keys_change`, which fails on 0.3.0. No cost.
