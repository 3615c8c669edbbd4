# `up` discards an edit that empties `[security]`

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `keeper-up-restores-last-removed-key.py`. **Status: open.**

**Symptom.** Start `up --config` with one API key, remove that key from `generated-config.toml`, and run the same `up` again. The key is back.

**Cause.** `merge_security_edits` treats a default section as unedited. No fix was tried. The result is stricter than the edit.

**Test.** `an_edit_that_empties_the_section_is_kept` is expected to fail.

**Cost.** None, since nothing was changed.
