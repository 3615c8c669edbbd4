# A silent connection hid a worker that had rejoined

**Found by.** An independent tester (a model), testing deletions.

**Symptom.** A decommissioned worker's link to one scheduler fell silent. The worker started again, stored blocks and
stopped, and that scheduler answered 200.

**Script.** `deletions/deletion-stale-decommissioned-state.py`. It exits 0, also with `--control`, from a copy that adds
`confirm-roster` after the new cluster's first start.

**Cause.** Any connection with a worker's id removed its entry from the absent ones, and a decommissioned connection was
then skipped as well. The status and `decommission` had the same mistake.

**Fix.** `Followers::iter_members` yields the connections that have not left the roster, and every other member is
absent. Deletions, the status and `decommission` share it. The command also no longer believes a single scheduler that
says `decommissioned` against others that say `absent`.

**Test.** `crates/scheduler/src/deletion/tests/`:
`the_silent_connection_of_a_decommissioned_process_does_not_hide_a_later_join`. Fails with the fix removed.

**Cost.** None.
