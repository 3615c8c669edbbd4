# The good share was wrong after a gateway's pause or kill

**Found by** an independent tester (a model), area: the live page, in a browser.

**Symptom.** During a pause of one of two gateways the page showed 100% good, where `bench` measured 93.9%. After a kill it
showed 77%, where `bench` measured 100%, and the gateways' table had no failure. "Not serving" could stand beside "100% good".

**Cause.** A silent gateway reports no request, and the share of the others was shown as the fleet's. Every open request of a
disconnected gateway counted as failed at once, even if only its connection to that scheduler had closed.

**Fix.** A share that meets the target is withheld while a gateway is silent, and during an outage. Gateways report how many
requests they have resumed. A lost gateway's open requests count as failed after 5 s, less those resumptions, and unless the same
process has reconnected. They then show in its row.

The first version subtracted the counts exactly. In one real run that left 3 false failures and a red page, because requests
end between the last report and the kill. If any request was resumed, a remainder within three standard deviations of that
error now counts as none. Exact matching would need every open request's id in each report.

**Tests.** `no_target_is_met_during_an_outage_or_while_a_gateway_is_silent`, `only_the_unresumed_requests_of_a_lost_gateway_count_as_failed`,
`the_requests_of_a_gateway_fail_with_its_process_and_not_with_its_connection` and
`requests_that_can_have_ended_since_the_last_report_are_not_lost`.

**Cost.** Failures show 5 s later, and a few can be missed if most requests are resumed.
