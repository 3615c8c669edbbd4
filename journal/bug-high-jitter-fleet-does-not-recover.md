# A fleet on a network with high jitter did not serve again (open)

Found by `simulate --deletion-seeds 910000..920000`: 9,998 seeds pass, and 912273 and 912671 do not hit within 20 s of
healing. No deletion is lost.

In 912273, successful probes take up to 200 ms against a timeout of 400 ms, one worker's egress estimate has fallen to
2%, and nearly all fetches time out. The schedulers take that for a partition between the pools, and refuse requests.
Probes may keep the slow link full; that is not confirmed, and no fix has been tried.

The same range showed two faults of the simulator, which are fixed: the deletion seeds never released the replies that a
pause had blocked, and a node that was restarted while paused got the SSD results of its previous process, which ended
the run with a panic.

Expected failure: `a_fleet_on_a_network_with_high_jitter_serves_again_after_faults`.
