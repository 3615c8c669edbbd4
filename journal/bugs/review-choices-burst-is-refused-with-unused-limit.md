# Simultaneous requests with `n` above 1 are all refused although the limit is unused (open with one version)

**Found by** an independent tester (a model) of the fixes to choices. Script: `review-choices-burst-is-refused-with-unused-limit.py`. Release 0.5.0 has it too.

**Symptom.** Of 12 simultaneous requests, one fitted the output limit, and none was admitted. It is a race, which showed in about half of the tester's runs.

**Cause.** Each choice is charged alone. The responses divide the limit, each has a choice refused, and all are refunded.

**With several versions** the first choice is [charged for all](review-choices-late-choices-exceed-output-limit.md), and the script passed 6 of 6 runs.

**With one version** no fix has been tried. Its choices are all submitted before the first has a plan, and so before its charge. The script passed 6 of 6 runs there too, but the cause remains.

**Test.** `one_of_two_simultaneous_responses_gets_an_output_limit_that_fits_only_one` is an expected failure.
