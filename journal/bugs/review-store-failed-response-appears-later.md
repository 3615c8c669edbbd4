# A response that had failed with `store_failed` was stored later

**Found by.** An independent tester (a model) of the response store, with the script of this name, and the history
checker's seeds 9202, 9206, 9208 and 9521 with `--s3`.

**Symptom.** The stream ended with `response.failed`. `GET` gave 404, and later the completed response.

**Cause.** A timeout ended the wait for the last write, but not the write, and was reported as a failure.

**Fix.** The writer and each reader [fence the commit](../stored-responses.md#a-commit-whose-result-is-unknown). If the
store answers neither in time, the stream says that the outcome is unknown, and has no `response.failed`.

**Test.** `a_commit_cannot_take_effect_after_a_reader_has_missed_it`,
`a_writer_reports_the_winner_of_its_commit_and_its_fence`, and
`test_a_stream_reports_a_failed_save_only_if_it_cannot_take_effect`.

**Cost.** A 404 takes two more requests to the store, and 10 s the first time after an interrupted save.

**Script.** It exits 0 since a reader [waits for the writer's timeout](review-data-polling-fails-slow-save.md). Before that it exited 1
(502, then 200), and a copy that ignored a 502 was used. A second developer (a model) found that copy less strict: it
passes whatever follows a first 502. It is no longer needed.

**History checker.** The four seeds pass, and so do 9711 to 9715 and 9717. While the machine was overloaded, 9206, 9208, 9521 and 9712
each failed once with "no outcome". The cases that were examined were connections refused by a killed gateway that took over the
checker's 1 s to start again.
