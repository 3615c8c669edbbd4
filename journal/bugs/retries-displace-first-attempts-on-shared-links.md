# Retries displace first attempts on a saturated shared link (K53, open)

**Found by** a model, and listed as a known issue of 0.5.0. There is no script.

**Symptom.** In the planner's harness, an uplink has room for 250 requests. Of 50 first attempts among 950 retries, 14 are admitted.

**Cause.** `LinkAdmission` ranks by tenant, priority and link time, and ignores the precedence.

**Tried and reverted.** The commit "Rank retries after first attempts on a saturated shared link" gave retries the last cost
classes. At least 48 of the 50 were then admitted. The simulator showed a small gain for first attempts, and a larger loss for retries.
Each cell is one run before and after, with `--warm-up 40s --duration 60s --retries 2 --real-payloads=false`. The earlier build
also lacked a few unrelated commits.

| Fleet | Seed | Completed first attempts | Completed retries | Good, % |
| --- | --- | --- | --- | --- |
| `--workload random --load 1 --zones 3` | 5 | 988; 1,154 | 738; 450 | 60.9; 56.0 |
| | 11 | 455; 455 | 243; 243 | 54.0; 54.0 |
| | 12 | 1,812; 1,896 | 754; 667 | 75.1; 76.1 |
| `--prefill 8 --load 0.9 --domain-size 4 --single-role-domains --oversubscription 64` | 1 | 649; 675 | 181; 55 | 24.1; 21.3 |
| | 2 | 596; 679 | 183; 54 | 23.6; 22.6 |

The loss was not traced. A guess is that expensive first attempts displace retries that need only a few blocks. A next attempt should
exempt those, as prefill exempts cached retries.

**Tests**, expected to fail: `a_saturated_uplink_sheds_retries_before_first_attempts`, and for retries that their gateway does not
recognize, `retries_that_their_gateway_does_not_recognize_displace_no_first_attempt`.
