# After a rollback to 0.5.0, a deleted background response kept its prompt

**Found by** an independent tester (a model), area: operator tools. Script: `operator-rollback-deleted-prompt-stays.py`.

**Symptom.** The last gateway of 0.6.0 drained while one of 0.5.0 held its background response. `ID.prompt` outlived the deletion.

**Cause.** The entry [stays until the outcome](review-streams-upgrade-deleted-prompt-stays.md), but a draining gateway recovers no entries, and 0.5.0 knows neither entries nor prompts.

**Fix.** After its drain, a gateway erases the prompt of each response that it leaves or finds orphaned, and that has an outcome or a holder of 0.5.0. It does so even with a successor, which may be the next to drain.

**Test.** `test_a_draining_gateway_removes_the_prompt_of_a_response_of_release_0_5_0`.

**Cost.** An exit waits up to 5 s for a stalled store, or for the reads of many waiting responses. If such a response returns to an upgraded gateway and then loses its worker, it fails like one of 0.5.0, instead of starting again.

**Limit.** A gateway that is killed, or is the only one and leaves a waiting response, cannot erase the prompt. The changelog has that step of a rollback.
