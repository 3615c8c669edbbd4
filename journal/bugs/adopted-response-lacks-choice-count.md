# The usage record of an adopted background response has no `choice_count`

**Found by** an independent tester (a model) of the clients.

**Symptom.** The completed record had `choice_count: null`. Totals were right, because null equals any value in the merge.

**Cause.** Only a client's request set the field, and an adoption has none.

**Fix.** The adoption takes it from the stored request.

**Test.** `test_the_record_of_an_adopted_response_has_its_choice_count`.
