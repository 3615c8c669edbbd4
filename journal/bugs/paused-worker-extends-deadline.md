# A paused worker extends the deadline of an answer that is resumed later

- **Found by:** fault seeds 32000545 and 32005255. Both pass on 4dbde009, whose attachments kept their own deadline. The second fails on e4a76537 too.
- **Symptom:** a background response that waited for workers had no outcome at its deadline of 112.73 s.
- **Cause:** a request carries its deadline as a duration, which a worker counts from when it reads it. All workers were paused then, so the lease had 113.22 s, and the gateway that attached took that over.
- **Fix:** a lease has the round trip of its reservation, which bounds that error. The attaching gateway adds the round trip of its attachment, since its own pause had the same effect. It takes the deadline of the event id or the stored record if that is within these bounds, and else the nearer bound. The plain minimum of both deadlines would let [a fast clock](suspects-fast-clock-fails-background-response.md) fail a healthy answer again.
- **Test:** `an_attached_answer_ends_by_its_deadline_after_a_pause_of_its_worker` and `a_wall_clock_selects_the_deadline_of_an_attachment_only_within_the_pauses`. Both seeds pass.
- **Cost:** one optional field in a lease. After such a pause, a wrong wall clock moves the deadline by at most the pause. A lease of 0.5.0 has no bound.
