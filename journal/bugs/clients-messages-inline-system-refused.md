# A later system message got a 400 if the template allows one only at the start

**Found by** an independent tester (a model), area: clients. Script: `clients-messages-inline-system-refused.py`.

**Symptom.** Every later turn of the conversation was refused.

**Cause.** Only a `developer` message made the gateway merge system messages.

**Fix.** That of [the upload](clients-upload-unusable-with-alternating-template.md), which also merges the system messages. The script and its control exit 0.

**Test.** `test_messages_are_merged_for_a_strict_template`, which fails on 0.5.0.

**Cost.** With such a template, each new system message makes the prompt miss the cache.
