# A follow-up without `input` could not be continued

**Found by.** An independent tester (a model), testing the repair of the prompt adapters.

**Symptom.** Every follow-up on such a response got a 400 for a damaged turn. No release had this.

**Script.** The tester's own. It exits 0, also with `--control`.

**Cause.** `encode_turn` wrote a comma before the first output item, also after an empty input.

**Fix.** It omits that comma.

**Test.** The third turn of `test_an_upload_can_be_continued`.

**Cost.** None.
