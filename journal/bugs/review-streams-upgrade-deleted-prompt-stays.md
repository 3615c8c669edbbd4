# In a rolling upgrade, the prompt of a deleted background response stayed in the store

Found by an independent tester (a model) of streams. Script: `review-streams-upgrade-deleted-prompt-stays`.

A gateway of 0.5.0 took a response from a new one, and later deleted it. `ID.prompt` remained.

**Cause.** 0.5.0 does not know that object. The first gateway would have removed it with its entry, but dropped the entry once
another process held the response.

**Fix.** The entry stays until the outcome while the holder names no owner.

**Test.** `tests/python/test_background_recovery.py`: `test_the_prompt_is_removed_after_a_gateway_without_an_entry_has_ended_the_response`.

**Cost.** The first gateway polls the store for that outcome. A deletion at a gateway of 0.5.0 can precede the removal by up to 10 s.
