# A waiting flex request took its token ids to another vocabulary

**Found by.** A developer (a model), from the code.

**Symptom.** After its version had stopped, a version with another tokenizer answered it.

**Cause.** The choice of a replacement did not compare vocabularies, as the first choice does.

**Fix.** It does, for a request with token ids.

**Test.** `test_waiting_token_ids_do_not_move_to_another_vocabulary`.

**Cost.** Such a request gets 502.
