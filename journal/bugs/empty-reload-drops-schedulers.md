# Reloading an empty file dropped every scheduler (L21)

**Found by.** An independent tester (a model), as lead L21.

**Symptom.** The node switched to the default of `--schedulers`.

**Cause.** An empty or half-written file is valid.

**Fix.** A reload that removes `scheduler.addresses` is rejected.

**Test.** `crates/transport/tests/reload.rs`: `a_reload_of_an_empty_file_keeps_the_list_of_schedulers`. Fails with the
fix removed.

**Cost.** Going back to `--schedulers` needs a restart.
