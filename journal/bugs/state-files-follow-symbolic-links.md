# `clock.tmp` and `role.tmp` followed symbolic links

**Found by** an independent tester (a model) who read the worker (lead L23). There is no script.

**Symptom.** A link named `role.tmp` had its target overwritten.

**Cause.** These files were not opened as the store's are.

**Fix.** They are written and read through `open_regular_file`.

**Tests.** `symbolic_links_are_neither_written_nor_read`, which fails without the fix.

**Cost.** These files cannot be symbolic links.
