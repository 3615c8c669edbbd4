# A key with JSON escapes bypassed the scan of a body

**Found by** a model that read the scanner. There is no script.

**Symptom.** `{"pr\u006fmpt": [...]}` with 100,000 ids got a 400 for too many values. By reading, a text of over 8 MiB under an escaped `prompt`, `content`
or `text` got a 413, and the simulated engine's answer had only the last eight ids as context.

**Cause.** The scanner compared a key's raw bytes, so the value counted as structure.

**Fix.** A string that is short enough to be one of those keys, and has a backslash, is decoded first.

**Test.** `escapes_in_a_key_do_not_change_the_scan`, which fails without the fix.

**Cost.** A search for a backslash in each string of up to 42 bytes. Not measured.
