# Three tight deadlines made an empty cluster refuse another tenant

Found by an independent tester (a model), area: admission. Script: `planner-tight-deadline-sheds-other-tenant.py`. It
was a regression that no release had.

Trigger: one tenant has an answer with `ignore_eos` and a tight deadline on each decode worker, and another offers 1.4
times the capacity. 145 of 600 requests completed, against about 470.

Cause: a deadline's limit lowered the worker's available memory, from which fair shedding concluded that the fleet was
full.

Fix: the limit applies only in the choice of a worker, where each tenant keeps its share.

Test: `a_tight_deadline_does_not_make_free_memory_count_as_contended`, which fails without the fix.
