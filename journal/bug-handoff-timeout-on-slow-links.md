# Admitted requests failed on very slow links (L19)

Found by an independent tester (a model), in the simulator.

**Symptom.** On real processes with `hardware.link_rate=30MB`, all three admitted prompts of 5,000 tokens failed with
`retries_exhausted`. At 125 MB/s, prompts of 20,000 tokens completed.

**Cause.** One block takes 0.6 s on that link, and a decode worker gave up on its last source after 400 ms of silence.

**Fix.** That timeout is at least the time of four units at the estimated rate. All three admitted prompts now complete.

**Test.** `handoff_completes_on_a_link_that_takes_longer_for_a_block_than_the_source_timeout`.

**Cost.** On such a link, a decode worker notices a dead source later.

**Still open.** The simulator queues heartbeats behind blocks, and its gateways then lose workers, probably for that
reason. With `simulate --prefill 2 --load 0.05 --duration 300s --set hardware.link_rate=125MB` and seeds 1 to 20, 93
admitted requests failed in 0.3.0, and 138 after the admission fixes and before this one. The rise was not traced.
`no_admitted_request_fails_on_links_of_30_megabytes_per_second` is expected to fail. The end of the memory forecast at
21,000 steps was not examined.
