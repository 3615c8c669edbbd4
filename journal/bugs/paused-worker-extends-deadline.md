# A paused worker extends the deadline of an answer that is resumed later

- **Found by:** fault seeds 32000545 and 32005255. Both pass on 4dbde009, whose attachments kept their own deadline. The second fails on e4a76537 too.
- **Symptom:** a background response that waited for workers had no outcome at its deadline of 112.73 s.
- **Cause:** a request carries its deadline as a duration, which a worker counts from when it reads it. All workers were paused then, so the lease had 113.22 s, and the gateway that attached took that over.
- **Fix:** none was tried. The earlier of the lease's deadline and the one in the event id would bound it, if the id has one.
- **Test:** `an_attached_answer_ends_by_its_deadline_after_a_pause_of_its_worker` is an expected failure.
