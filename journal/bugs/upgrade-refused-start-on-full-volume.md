# On a full volume, a start with a wrong `[model]` erased the SSD tier

**Found by** an independent tester (a model) of upgrades. Script: the tester's `upgrade-refused-start-on-full-volume.py`.

**Symptom.** Let 0.3.0 fill a volume, and start the worker once with `bytes_per_token` 4 instead of 35840, which the
schedulers refuse. After the next start, 0 of 1,022 values hit.

**Cause.** Restoring the volume's reserve evicted down to the capacity minus the shortfall, and that capacity was wrong.

**Fix.** It evicts the shortfall only. Waiting for the verification was rejected, because a scheduler on the same volume
needs the space to verify anything.

**Test.** `a_full_volume_costs_a_start_with_a_wrong_capacity_only_the_shortfall`, which fails without the fix. The script
and its control exit 0.

**Cost.** None.
