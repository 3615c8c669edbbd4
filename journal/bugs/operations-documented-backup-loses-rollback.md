# Schedulers that were restored from the documented backup forgot a rollback

**Found by** an independent tester (a model) of the operator's tools. Script: `operations-documented-backup-loses-rollback.py`.

**Symptom.** After the loss of every node and a restore of each scheduler's `kvfleet-v3.log`, a rolled-back version got 30 of 60 new sessions.

**Cause.** The manual names only that file, but the rules and the labels' bindings were in `traffic-rules.json`.

**Fix.** The log has a copy of the rules, which is written before a rule is confirmed, so existing backup procedures cover them. A scheduler
merges both files at its start. The cluster's identity was in the log already. The script and its control exit 0.

**Test.** `a_backup_of_the_log_restores_the_rules`.

**Cost.** One more write for each change of the rules, and an optional field in the log. A backup that 0.5.0 made still lacks the rules.
