# A stopping scheduler named a paused peer as its witness

**Found by** an independent tester (a model) of restores. Script: the tester's `restore-silent-scheduler-chosen-as-witness.py`.

**Symptom.** Pause one of three idle schedulers, and restart another with SIGTERM. Deletions got a 503, and restarted
workers served nothing from SSD.

**Cause.** The witness is the peer that has answered the latest round. An idle log has no rounds, so the peers tied, and the
highest address won.

**Fix.** A stopping scheduler runs one more round. The script and its control exit 0. Naming every peer would be unsafe: one
that was cut off from the next process would vouch for a snapshot. Periodic rounds would leave a window, and were not built.

**Test.** `a_stopped_scheduler_counts_again_while_another_is_paused` failed 5 of 5 runs on the previous binary.

**Cost.** A stop takes a round trip longer, or 1 s if a majority is connected but silent.
