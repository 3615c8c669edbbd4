# In a rolling upgrade, a stream reports a false cancellation

**Found by.** An independent tester (a model) of stored data, with the script of this name.

**Symptom.** A background response is resumed at a gateway of 0.5.0 while an upgraded one saves it. The stream has all
tokens and then `response_cancelled`, but `GET` returns the finished response.

**Cause.** Release 0.5.0 repeats the save, and takes any difference between the stored turn or events and its own bytes for a
deletion. A turn now has an expiry and a checksum, and the events start with the response.

**Fix.** Workers are upgraded before gateways. A worker does not let a gateway of 0.5.0 resume a finished background answer, so that gateway waits and
replays the stored events. It may still adopt one, since an adoption has no reader. The comparison itself is in the released program. These options were not built:

| Option | Obstacle |
| --- | --- |
| Write the bytes of 0.5.0 | A background turn would lose its checksum and exact expiry, and an interrupted save could not be completed. Separate objects for those need a new commit protocol. |
| Take a restart claim before the save, so that 0.5.0 cannot attach | It also excludes the gateway that must adopt the answer if the saving one is lost, and adds a write to every save. |
| Remove the input first, without which 0.5.0 does not attach | An interrupted save needs it, and a gateway that has already attached is not stopped. |

**Test.** `a_gateway_of_release_0_5_0_cannot_resume_a_finished_background_answer`. The tester's script was not available, so no real gateway of 0.5.0 was tested.

**Cost.** Two optional fields. If the save outlasts that gateway's wait for a lease, its resumption gets `stream_lost` and must be repeated.

**What remains.** An upgraded gateway adopts an answer that one of 0.5.0 has been saving for 1 s, and can write first. That release has no heartbeat, so a
slow gateway looks like a paused one, whose answer would expire without the adoption.
`known_issue_release_0_5_0_can_repeat_the_save_of_a_background_response` is expected to fail.
