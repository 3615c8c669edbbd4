# `up` did not restart on a volume without a free block

**Found by** an independent tester (a model), area: the latest fixes. Script: `verify-up-fails-on-full-volume.py`.

**Symptom.** The SSD tiers and another file fill the volume, and the same `up` command then fails with `No space left on device`.

**Cause.** A regression from [the atomic replacement of the generated config file](keeper-up-restores-last-removed-key.md), whose temporary file needs a block.

**Fix.** A file that has the right content and is private is kept. The script's cluster then starts with 0 bytes free.

**Test.** `a_config_file_is_replaced_only_if_its_content_or_mode_differs`, which fails without the fix.

**Cost.** A start that changes the file, as new settings or an upgrade do, still needs space for a second copy, and fails without changing it.
