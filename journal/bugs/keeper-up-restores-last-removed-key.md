# `up` discarded an edit that emptied `[security]`

**Found by** an independent tester (a model) of the operator's tools. Script: `keeper-up-restores-last-removed-key.py`.

**Symptom.** Start `up --config` with one API key, remove that key from `generated-config.toml`, and run the same `up` again. The key was back.

**Cause.** `merge_security_edits` treated a default section as unedited, which only a directory without a digest needs.

**Fix.** With a digest, an empty section is an edit like any other. `up` now replaces the file by a rename, because the
prefix that a failed write leaves could otherwise turn authentication off.

**Tests.** `an_edit_that_empties_the_section_is_kept` and `a_directory_without_a_digest_or_settings_takes_the_given_section`.

**Cost.** After such an edit the cluster starts without authentication, and warns that it keeps the edit. In a directory of 0.3.0,
an emptied section equals one that never had settings, so the given one applies.
