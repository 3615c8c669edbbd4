# Stopped choices escaped the output limit

**Found by** an independent tester (a model) of tenants. Script: the tester's `tenants-paused-choices-escape-output-limit.py`.

**Symptom.** 20 streams with `n: 2` were disconnected one after another and then resumed. They got 20,000 tokens with a limit of 2,000.

**Cause.** A disconnect refunds the prediction while the worker keeps the choices, and a resumption checked no limit.

**Fix.** The rest of a stopped choice must fit again, or the resumption gets 429. A choice is exempt if another of its stream runs at that gateway,
because taking over a working connection stops its other choices. The script gets 2,018 tokens. The first version checked only the gateway's replica,
and with resumptions at four gateways 3 of 16 runs got 3,017 or 4,016 tokens. A restart now waits for a receipt, like a new request, and 16 of 16 such runs got at most 2,018.

**Test.** `a_stopped_choice_restarts_only_if_it_fits_or_another_choice_of_its_stream_runs`,
`a_receipt_orders_the_restart_of_a_choice_with_those_at_other_gateways`, and `test_resumed_choices_stay_within_the_output_limit`, which was an
expected failure.

**Cost.** Such a resumption takes one more round trip, and its deadline can pass before the limit has room.
