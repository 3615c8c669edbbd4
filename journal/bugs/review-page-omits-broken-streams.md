# Invalid resumptions hid a lost gateway's broken streams

**Found by** an independent tester (a model) that reviewed the fix in [page-gateway-faults-misreport-good-share.md](page-gateway-faults-misreport-good-share.md), which caused it.

**Symptom.** A gateway with 20 streams was killed, each resumption got 400, and the status showed no failure.

**Cause.** A request counted as a resumption by its header alone, and invalid requests are not part of the good share.

**Fix.** It counts after its validation. A refused resumption still counts, because the refusal lowers the good share.

**Test.** `test_an_invalid_resumption_does_not_hide_a_broken_stream`.

**Still open.** The open requests of a gateway that is killed during its drain count nowhere. Its last report has open requests after a clean
exit too, so a fix needs a final report. None was tried. The expected failure is
`the_requests_of_a_gateway_that_is_killed_during_its_drain_count_as_failed`.
