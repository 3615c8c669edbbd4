# Choices that could not share their prompt and never fit got 429 instead of 400

**Found by** an independent tester (a model) of the fixes to choices. It is a regression of [that fix](history-choices-that-fit-get-400.md).
Script: `review-choices-unshared-prompt-is-refused-for-ever.py`.

**Symptom.** An idle cluster refused every attempt of a request with `n: 16` as overload. It had an explicit cache mode, or its workers had no prefix sharing.

**Cause.** The gateway counted the prompt once if its own config had `hardware.decode_prefix_sharing`. A worker shares no prompt with transient blocks, and has its own setting.

**Fix.** The check follows the request's cache policy, and schedulers tell the gateways if none of the largest decode workers shares prefixes.

**Tests.** `choices_that_cannot_share_their_prompt_and_never_fit_are_an_invalid_request` and `gateways_learn_that_no_decode_worker_shares_prefixes`.

**Cost.** `DeploymentState` has a new field. With schedulers of 0.5.0, or if only some decode workers share prefixes, such choices can still get 429.
