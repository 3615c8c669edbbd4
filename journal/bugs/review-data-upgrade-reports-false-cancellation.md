# In a rolling upgrade, a stream reports a false cancellation (open)

**Found by.** An independent tester (a model) of stored data, with the script of this name.

**Symptom.** A background response is resumed at a gateway of 0.5.0 while an upgraded one saves it. The stream has all
tokens and then `response_cancelled`, but `GET` returns the finished response.

**Cause.** Release 0.5.0 repeats the save, and takes any difference between the stored turn or events and its own bytes for a
deletion. A turn now has an expiry and a checksum, and the events start with the response.

**Not fixed.** The comparison is in the released program. These options were considered, and none was built:

| Option | Obstacle |
| --- | --- |
| Write the bytes of 0.5.0 | A background turn would lose its checksum and exact expiry, and an interrupted save could not be completed. Separate objects for those need a new commit protocol. |
| Take a restart claim before the save, so that 0.5.0 cannot attach | It also excludes the gateway that must adopt the answer if the saving one is lost, and adds a write to every save. |
| Remove the input first, without which 0.5.0 does not attach | An interrupted save needs it, and a gateway that has already attached is not stopped. |

**Test.** `known_issue_release_0_5_0_can_repeat_the_save_of_a_background_response` is expected to fail.
