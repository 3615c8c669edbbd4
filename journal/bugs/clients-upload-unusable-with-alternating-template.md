# An upload could not be asked about if the template needs alternating roles

**Found by** an independent tester (a model), area: clients. Script: `clients-upload-unusable-with-alternating-template.py`.

**Symptom.** Each follow-up got a 400.

**Cause.** An empty answer has no item, so two messages of the user were adjacent.

**Fix.** If the template raises an error for a Responses or Messages request, the gateway merges such messages and renders
again. The script's follow-up had 29,696 cached tokens. The script and its control exit 0.

**Test.** `test_an_upload_can_be_continued`, which fails on 0.5.0.

**Cost.** A copy of the conversation while it renders, if it has such messages and the template can raise an error.
