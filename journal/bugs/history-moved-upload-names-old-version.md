# The replay of an upload that had changed its version named the old one

**Found by** an independent tester (a model), area: recorded histories of stored responses under faults. Script: `history-moved-upload-names-old-version.py`.

**Symptom.** A background response with `max_output_tokens: 0` completed on another version, and its replay had the `x-model-version` of the stopped one.

**Cause.** A replay recognized a restart by the sequence number after the start events. The stored events of an upload have none.

**Fix.** It also recognizes the line ends that mark the stored events of a restarted answer.

**Test.** `test_the_replay_of_an_upload_does_not_name_a_version_that_it_has_left`.
