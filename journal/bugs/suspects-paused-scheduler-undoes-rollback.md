# A paused scheduler undid a confirmed rollback

**Found by** an independent tester (a model) of suspected bugs. Script: `suspects-paused-scheduler-undoes-rollback.py`.

**Symptom.** A `PUT /traffic` waited at a paused scheduler while the operator rolled back. After the pause the version got 20 of 40 new
sessions again. A lone scheduler with a slow clock lost a rollback too.

**Cause.** A rule's revision was the wall-clock time of its execution.

**Fix.** A rule [needs a majority, and counts from its arrival](../traffic-rule-order.md). The script and its control exit 0. With `--clock`
it stops in its set-up, because the lone scheduler refuses the rule.

**Test.** `requests_that_waited_at_a_paused_scheduler_do_not_undo_a_later_rule` and
`a_minority_sets_no_rule_and_schedulers_exchange_rules_without_a_gateway`.

**Cost.** No rule or rollback can be set without a majority of the schedulers. One added message.
