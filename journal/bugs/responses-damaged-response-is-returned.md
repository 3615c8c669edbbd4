# A damaged stored response was returned with 200

**Found by.** An independent tester (a model) of the response store, in a remark on `review-store-damaged-turn`.

**Symptom.** After one byte of `ID.response` was changed, `GET` returned other metadata.

**Cause.** Only turns had a checksum. The events, the pending record and the stored prompt had none either.

**Fix.** All four have [one that 0.5.0 ignores](../stored-responses.md#checksums). A mismatch gives `store_failed`.

**Test.** `a_changed_or_shortened_object_never_changes_a_response_or_its_events`,
`a_response_without_checksums_is_read_and_one_with_them_is_still_json`, and
`test_a_damaged_stored_response_is_not_returned`.

**Cost.** 128 bytes for each object, and one more read for a replay. What 0.5.0 wrote stays unchecked, and an object that
is cut to no bytes reads as deleted.
