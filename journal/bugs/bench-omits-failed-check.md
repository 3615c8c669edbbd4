# `bench` and `chaos` did not record every check that failed

**Found by** the developers: `bench` failed in five of nine [flex runs](../flex-tier.md), and nobody could tell which check it was.

**Symptom.** Only violations were in the JSON, so a script that kept just the report could not see a miss of P5 or of the recovery targets. The error named only the
first check that failed, and that of `chaos` did not say which of its two targets was missed.

**Cause.** These checks ran after the report was written, and each ended the command.

**Fix.** All run first. The error and `failed_checks` have one message for each, and a missed recovery target has its measured share. A run that ends early, as after a
node's exit or a drain that hangs, has no report, and its error already named the cause. The five runs cannot be traced any more.

**Test.** `the_error_and_the_json_name_every_failed_check`.

**Cost.** None.
