# A follow-up without `input` got a 400

**Found by** an independent tester (a model), area: clients. Script: `clients-follow-up-without-input-refused.py`.

**Symptom.** A stored conversation could be neither counted nor answered as it was.

**Cause.** The adapter checked `input` before it read `previous_response_id`.

**Fix.** A follow-up may omit `input`, unless it has `continue_final_message`, which is stored in its last item. The script and its control exit 0.

**Test.** `test_an_upload_can_be_continued`, which fails on 0.5.0.

**Cost.** None.
