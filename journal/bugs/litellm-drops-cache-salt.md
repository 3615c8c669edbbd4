# LiteLLM drops `cache_salt` on some routes

**Found by** an independent tester (a model), area: clients. It was a lead without a script.

**Symptom.** A recording server showed what LiteLLM 1.116.0 sends. `completion` with an `openai/responses/` model drops the salt in
every form. `responses` with an `openai/` model drops it as a keyword, and keeps it in `extra_body`. The `anthropic/` provider kept it in both forms.

**Cause.** LiteLLM filters the fields of those routes.

**Fix.** None is possible here: the request arrives without any trace of the salt. The manual says which calls to use.

**Test.** `test_a_deletion_by_salt_covers_the_requests_of_litellm`, which is expected to fail.

**Cost.** None.
