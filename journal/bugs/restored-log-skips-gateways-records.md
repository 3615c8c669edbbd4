# Restored schedulers left a lost deletion on a gateway

**Found by** the simulator, in deletion seeds 3109169 and 3109870 of 3100000..3120000. There is no script.

**Symptom.** The whole cluster restarts, and a gateway gets the log from a scheduler that has no majority yet. The schedulers are then
restored from a backup that lacks a deletion, and no worker's disk has it. The schedulers reported the loss, but never got the record
back. The gateway relayed it to the workers, so its scope was no longer cached through a restarted gateway.

**Cause.** Schedulers took a gateway without a roster version for one of 0.3.0, which answers no `Pull`. A restarted scheduler
sends records before it has a roster version to send. Also, a worker's log was compared only when it connected.

**Fix.** A gateway says that it answers pulls. A verified worker is verified again if the log has lacked one of its records for a second,
which covers a gateway that relays a record and stops.

**Tests.** `a_lost_record_is_pulled_from_a_verified_worker_and_a_gateway_without_a_roster_version` in the scheduler, and the seeds in
`restored_schedulers_pull_from_a_gateway_that_restarted_with_the_cluster`.

**The range's third failure was the harness's.** In 3119887, the list shrinks to one scheduler that was cut off during four deletions, and
the other two are restarting. The simulated operator, who repeats `confirm-roster` for the rest of a seed once a log was lost, thereby
declared their intact disks lost. It now waits while only unlisted schedulers have a deletion or a join. No check changed.

**Cost.** One field in a follower's state, and one comparison of versions for each worker each second.
