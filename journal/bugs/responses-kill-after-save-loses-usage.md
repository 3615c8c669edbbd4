# A streamed response could be stored without a usage record

**Found by.** A developer (a model), from the code.

**Symptom.** A gateway that was killed between the save and the last event left a readable response and no record.

**Cause.** Only a background response had a record before its save.

**Fix.** A streamed one has it too, and its last tokens wait for it.

**Test.** `test_a_streamed_response_has_a_record_before_it_is_stored`.

**Cost.** A second line in the usage log for each stored stream.
