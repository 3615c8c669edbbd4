# A resumed background response exported no span

**Found by** an independent tester (a model), area: the operator's tools. Script:
`operator-trace-omits-resumed-background-response.py`.

**Symptom.** The trace showed only the first gateway's `cancelled`. Also, `service.name` in `OTEL_RESOURCE_ATTRIBUTES` was
ignored.

**Cause.** The record of an attachment was created without the client's headers. The default name was applied after the
environment's attributes.

**Fix.** The record gets the headers of the `GET`, and the environment is applied last. An adoption without a client has no
`traceparent` and still exports no span, as the manual now says.

**Test.** `test_a_resumed_background_response_continues_the_trace`.
