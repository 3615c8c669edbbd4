# A stall of 300 to 400 ms could refuse requests

Found by an independent tester (a model), area: history. Script: `other-promises/history-short-stall-refuses.py`.

2 to 5 of 20 gateway stalls of 360 ms refused a request. Now none does.

Cause: credit lasted 400 ms from a grant that can be 100 ms old when the stall begins.

Fix: it lasts 550 ms. That alone would admit 550 ms of arrivals after every scheduler has died, so a grant also ends 400 ms after its first use.

Test: `credit_outlasts_a_stall_that_starts_just_before_the_next_grant`, which fails with 400 ms. Cost: a first request up to 550 ms after the
last grant is admitted although the schedulers may be dead. Beside a node of 0.3.0, the old 400 ms apply.
