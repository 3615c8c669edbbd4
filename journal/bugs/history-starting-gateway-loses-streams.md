# A starting gateway reported streams as lost

**Found by** an independent tester (a model) of clients' histories under faults. Script: the tester's `history-starting-gateway-loses-streams.py`.

**Symptom.** Up to 100 of 360 resumptions at a restarted gateway got `stream_lost`, although its workers had them.

**Cause.** The replies of the workers that were already connected counted as proof of absence.

**Fix.** Until the gateway has reached every worker, or most for 2 s, and whenever it is not ready, a lookup without a match gives a 503. The script and its control exit 0.

**Test.** `a_starting_gateway_reports_no_absence_until_it_has_reached_every_worker`.

**Cost.** None.
