# Interrupted answers failed beside an almost empty worker

Found by an independent tester (a model), area: admission. Script: `planner-resumed-answers-yield.py`. It was a
regression that no release had.

Trigger: one answer with `ignore_eos` and a tight deadline runs on one of two decode workers, and the other is killed
with 30 answers. 22 of them got a 504.

Cause: the protection in `scheduler-later-admissions-break-deadline.md` also deferred admitted requests.

Fix: an admitted request still avoids such a worker, but never waits for it. Cost: the tight answer can then fail.

Test: `interrupted_answers_do_not_yield_to_a_tight_deadline`, which fails without the fix.
