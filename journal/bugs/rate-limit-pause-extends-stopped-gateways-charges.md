# A pause extended the charges of a gateway that then stopped (partly fixed)

**Found by** a model that listed the known bugs of 0.5.0 from its code and journal.

**Symptom.** A node that had read updates after a pause counted them for as much longer, if their gateway stopped before it announced their expiry.

**Cause.** An update carries its remaining time, and only the writer announced an expiry.

**Fix.** A delay only extends an entry, so any replica announces an expiry that the writer has not announced after 2 s. If every scheduler was paused,
all replicas are late. So a gateway also repeats its entries when a scheduler has been silent for a second, and a repeat with an earlier expiry wins.
If the gateway stops during that pause, no node knows the time. Subtracting the pause would expire other charges early.

**Test.** `another_replica_announces_the_expiries_of_a_stopped_gateway` and `a_gateway_corrects_the_expiries_of_a_scheduler_that_was_paused`.
`a_pause_does_not_extend_the_window_of_a_stopped_gateway` stays an expected failure.

**Cost.** Up to 61 updates for each limited tenant after a scheduler's silence.
