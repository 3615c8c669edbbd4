# A baseline with one prefill worker refuses requests after faults (fault seed 12107892, open)

**Found by** the simulator, in seeds 12100000..12110000 on 5769455. Seeds 12103525 and 12107569 exceeded the wall-clock limit at idle priority on a
busy machine, and pass alone. The other 9,997 pass, and so do deletion seeds 12000000..12010000.

**Symptom.** `mooncake` runs on 1+2 workers at load 2, with ten faults. After healing, 15 of 20 requests complete, against 20 without faults. None fails.
0f0e904 gives the same counts. The seed passes on 0.3.0.

**Cause.** Not traced. No fix was tried, for lack of time.

**Test.** `a_baseline_with_one_prefill_worker_recovers_from_faults_in_overload` is expected to fail.

**Cost.** None.
