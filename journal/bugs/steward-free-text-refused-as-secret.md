# Request ids and chat templates were refused as misplaced secrets

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `steward-free-text-refused-as-secret.py`.

**Symptom.** `status --request 'api_key_id=7'`, a template with `security:` in `--set`, and a template with the line `[security]` in a file were refused.
Release 0.3.0 accepts them. It was a regression from `structured-secret-in-error.md`.

**Cause.** Only a cache salt counted as free text.

**Fix.** A request id and `api.chat_template` are not searched on the command line. In a file, a string encloses the section only if it also has a line
that assigns a key. The script and its control exit 0.

**Tests.** `a_request_id_and_a_chat_template_may_resemble_the_assignment_of_a_secret` and
`a_chat_template_may_have_a_line_like_the_header_of_the_security_section`, which fail without the fix.

**Second fix.** A template with both lines was still refused. In a template, the assignment must now be of one of the section's
own keys. Test: `a_chat_template_may_have_that_header_and_an_assignment`, which was an expected failure.

**Cost.** A secret that wrong quotes join to one of those two arguments is not noticed.
