# A worker passed `/health` before the gateways could use it

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** A rolling restart that waited for `/health` refused 14 to 48 of about 550 requests.

**Script.** `other-promises/operator-rolling-restart-refuses-requests.py`. It exits 0 unchanged, also with `--control`.
All 598 requests completed.

**Cause.** Gateways redial after up to 500 ms. In a larger fleet, a scheduler could also suspend the new process as
unreachable, because gateways had excluded its address while it was down.

**Fix.** Schedulers tell a worker their number of gateways, and its `/health` passes once that many have connected, or
after 2 s. A new process starts without its address's history of exclusions.

**Test.** `a_new_worker_is_healthy_once_the_gateways_have_connected_or_had_the_time_to` in `crates/worker`, and
`a_restarted_worker_is_not_unreachable_for_the_time_that_it_was_down` in `crates/scheduler`. Both fail with the fix
removed.

**Cost.** `/health` passes up to 2 s later. Beside schedulers of 0.3.0 it does not wait for gateways.
