# A beam search stored its prompt again after a deletion

Found by an independent tester (a model) of the adapters and pool clients.

A salt was deleted while a completion with `use_beam_search` ran on `KvfleetPoolConnector`. The deletion erased 4 blocks,
and the pool then had 6.

**Cause.** vLLM submits an engine request for each token of each beam, and each opened a new scope. The Responses API
does the same for each tool call.

**First fix.** A step inherited the scope of its predecessor, which the engine found by the request id and the prompt.
That missed a step on another data-parallel rank, a response whose client chose an id without `resp_`, and tool calls
through LMCache.

**Fix.** Only vLLM's front end knows which steps belong together. The package's vLLM plugin wraps the two beam searches and
the tool loop there, and gives each later step the arrival time of the first. Every scope is opened since that time, so
it also covers a request between the front end and the engine. The tables of remembered steps are gone.

**Rejected.** One scope for each id would stop the stores of a client that repeats its id after a deletion. Changing a
step's `arrival_time` would distort vLLM's latency metrics, so the time is a trace header.

**Test.** `tests/engines/test_vllm_steps.py`: `test_a_deletion_covers_the_later_steps_on_any_engine` and
`test_later_lmcache_steps_store_nothing_after_a_deletion`. They run vLLM's own loops with mock engines. No data-parallel server was run.

**Cost.** The time is wall-clock time, so a front end and its engines on other machines need synchronized clocks. Each
step asks a scheduler for its scope. The package patches four more methods of vLLM 0.33.
