# In a rolling upgrade, a background follow-up without `input` could not be continued

**Found by** an independent tester (a model), area: the operator's tools. Script: `operator-upgrade-follow-up-without-input-damages-turn.py`.

**Symptom.** An upgraded gateway accepted a background follow-up without `input`, and a gateway of 0.5.0 saved its answer. Every later
follow-up got the 400 "a turn of `previous_response_id` is damaged", also after the upgrade.

**Cause.** The saved input is `[]`. Release 0.5.0 writes a comma before each output item, so the turn was `[,{...}]`.

**Fix.** `Turn::decode` drops that comma from a turn without a checksum. No text is missing, so stored turns are repaired too.

**Test.** `a_turn_without_input_from_the_previous_release_is_valid_json`.

**Remains.** A gateway of 0.5.0 cannot continue such a turn until it is upgraded.
