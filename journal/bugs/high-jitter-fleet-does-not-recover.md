# A fleet on a network with high jitter did not serve again

**Found by** `simulate --deletion-seeds 910000..920000`: 9,998 seeds passed, and 912273 and 912671 did not hit within 20 s of
healing. No deletion was lost.

**How it showed.** In 912273, successful probes took up to 200 ms against a timeout of 400 ms, one worker's egress estimate had fallen to
2%, and nearly all fetches timed out. The schedulers took that for a partition between the pools, and refused requests.

**Cause.** A probe is sized by its reader's rate, so a source that paces at 2% needs 400 ms for it. It then counted as failed, although
its bytes were arriving, and only a successful probe ends a partition. The timeouts of fetches also ignored the network's delay.

**Fix.** A probe whose source has answered is slow, not failed. Timeouts grow with the mean delay of recent fetches, by at most 1 s.
The two were measured together. The estimate still falls on such a network, because a window covers little more than the least round trip.

Deletion seed 913615 then failed, the only one of 912000..914000: two of four workers were degraded, and no request completed for 15 s. Probes had the highest
priority, whatever they cost their source. One that takes over 40 ms of the source's link now goes after its requests
(`probes_do_not_starve_requests_on_a_network_with_high_jitter`).

The first range showed two faults of the simulator, which are fixed: the deletion seeds never released the replies that a
pause had blocked, and a node that was restarted while paused got the SSD results of its previous process, which ended
the run with a panic.

**Test.** `a_fleet_on_a_network_with_high_jitter_serves_again_after_faults`.

**Cost.** Where fetches have a mean delay over about 26 ms, a dead source is noticed later.
