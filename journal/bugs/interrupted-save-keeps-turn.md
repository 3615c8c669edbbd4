# An interrupted save left the text of a response that was never stored

**Found by** a developer (a model), from the code.

**Symptom.** A gateway was lost between the turn and the commit of a stream, or the store failed its cleanup too. `GET` gave 404, but the text stayed, and a
gateway of 0.5.0 could continue it.

**Cause.** Only the writer erased the turn. A reader cannot, because a restore in progress leaves the same objects.

**Fix.** The save of a stream first writes an entry under `owners/`, as a background response does. Once its gateway has been silent for 10 s, any other one
fences the commit and erases the turn. A running gateway repeats a failed cleanup from the same entry.

| Rejected | Why |
| --- | --- |
| The response inside its turn, so that a reader completes the save | Every follow-up would read each ancestor's tools and instructions. |
| An entry from the start of the stream | A gateway that is wrongly taken for lost would have all its running streams fenced. |
| An entry for responses that are not streamed | No client has such an id. A gateway that is lost just after the commit leaves the same text, so the write would prevent nothing. |

**Test.** `test_an_interrupted_save_leaves_no_text` now kills a gateway in its commit. As an expected failure it removed the response's object instead, which
is the state of a restore and must keep its turn.

**Cost.** One more write before the last event of a stored stream, one removal after it, and up to one heartbeat a second. The latency was not measured.
