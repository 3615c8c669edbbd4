# The page found no `resp_` or `msg_` id, and did not flag an incomplete version

**Found by** an independent tester (a model), area: the live page, in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| No `resp_` or `msg_` id was found. | Only the prefixes of completions were known, and a stored response's id has no request id. | Both prefixes are parsed. A gateway's request log keeps a hash of the stored id. |
| Looking up `..` printed the page's HTML. | A browser resolves dot segments, even encoded ones. | The page sends the id in the query. |
| A version without one role was not flagged, and workers had no version. | The verdict covered only whole models. | It is a warning, with a colored row. A worker's role names its version. |
| One unavailable model of several read "Not serving". | It counted as an outage of the fleet. | The verdict is "Some models are unavailable". |

**Tests.** `test_responses_and_messages_are_found_by_their_ids`, `test_refusals_and_a_missing_role_are_shown_for_their_version`
and `the_verdict_names_a_version_or_model_that_lacks_a_role`.

**Cost.** 16 bytes for each entry of a gateway's request log.
