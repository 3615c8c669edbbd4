# An elastic fleet failed admitted answers near the end of a rollout

A known issue of 0.5.0. `simulate --workers 30 --load 0.9 --short-run --warm-up 90s --duration 200s --rollout 100s:180s --seed 1` failed 30 answers without a fault.

**Cause.** The old version's last prefill worker drained. The role manager took that for an outage, and switched a decode worker at once, which
interrupted 61 answers. The rollout then stopped the workers that they needed.

**Fix.** While another version serves the model and no admitted answer waits, a refill of the prefill pool waits for the running answers, for up to 60 s.
If answers do wait, [their workers' drains are deferred](rollout-fails-preempted-answers.md). That run now fails none, and refuses 43 requests instead of 42.

**Test.** `crates/scheduler/src/roles/tests.rs`: `a_version_with_a_fallback_refills_its_prefill_pool_only_after_its_answers`.

**Cost.** A version that loses its prefill pool with no request in prefill can be out of service for 60 s longer, and its sessions move.
