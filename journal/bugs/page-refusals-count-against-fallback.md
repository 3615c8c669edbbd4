# Refusals counted against the wrong version

**Found by** an independent tester (a model), area: the live page, in a browser.

**Symptom.** With `traffic m@v2 --share 100%` and a burst that both versions refuse, the overloaded v2 showed 100% good and v1 33%.

**Cause.** A decision ends on the last version that it tried, which is the fallback. Also, each scheduler counted only its own
refusals, so a standby's page showed none, and those of gateways were missing everywhere.

**Fix.** A refusal's reply names the version that gave its reason. Gateways count every refusal by version, and send the totals
with their reports. A refusal without a decision counts against the version with the largest share. The totals are not in the
traffic summary, because more summaries would change every simulated history. A superseded or revoked request also no longer
counts as a failure of its deployment, as it already did not for the fleet.

**Not changed.** The role controller and the decision record still attribute such a refusal to the last version that was tried.

**Tests.** `test_refusals_and_a_missing_role_are_shown_for_their_version` on a standby's page,
`a_request_that_both_versions_refuse_counts_against_the_one_with_the_share` and
`a_refusal_counts_against_the_version_that_should_have_served_it`.

**Cost.** A new field in the gateways' reports. Refusals of gateways of 0.5.0 are missing from the table during an upgrade.
