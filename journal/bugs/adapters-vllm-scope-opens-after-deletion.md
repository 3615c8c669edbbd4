# A late scope query missed a deletion

Found by an independent tester (a model) of the adapters and pool clients.

With 0.2 s of delay towards the schedulers, a request that vLLM already listed as waiting stored all its 8 blocks after
the deletion of its salt.

**Cause.** The scope dated from the scheduler's answer, not from the request's arrival. Every caller of `open_scope` had
that gap.

**Fix.** A scheduler remembers the times of its log's last 1,024 changes, and answers with the age of the salt's last
deletion. If the request may be older, the client makes the scope's epoch invalid. Only durations are compared, so the
clocks need not agree. If the answer's delay leaves the order open, the client asks up to three times.

**Rejected.** The log position of the previous request's scope needs no new message, but the first request after every
deletion would store nothing.

**Test.** `tests/engines/test_vllm_requests.py`: `test_a_deletion_covers_a_request_whose_scope_is_still_queued`.

**Cost.** A new answer to the scope query, which no release has. A request that follows a deletion by less than the
answer's delay stores nothing.

The tester's script is `adapters-vllm-scope-opens-after-deletion.py`.
