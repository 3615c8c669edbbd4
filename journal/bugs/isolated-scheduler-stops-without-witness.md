# A scheduler that stopped while isolated did not count after its restart

**Found by.** An independent tester (a model), testing the operator's tools. It was a lead without a script.

**Symptom.** Kill one of three schedulers, drop the packets between the other two for 50 s, stop one of them with SIGTERM, heal
the link and start it. Deletions got a 503: "a restarted scheduler waits for the logs of scheduler-2".

**Cause.** The last write chose its witness among the connected peers, and all connections had timed out.

**Fix.** Without a connected member, it names the vouched peer that answered last. The proof in
`operator-replacement-stalls-after-restart.md` needs the witness to have met the stopped process, but no connection at the stop.

**Test.** `a_scheduler_that_stops_while_isolated_counts_again_while_another_is_down`, which also checks that the same disk does not count twice.

**Cost.** None. If the named peer dies or restarts, the restart still needs all members or `confirm-roster`.
