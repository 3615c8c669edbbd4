# With small blocks, one long prompt stalled the workers

**Found by.** An independent tester (a model), testing the system's limits.

**Symptom.** With 16 tokens in a block, a prompt of a million tokens took a worker to 2 GiB and failed, and the rated
load was 91% good.

**Script.** `outages-and-leaks/limits-fetch-streams-repeat-chain.py`. It exits 0, also with `--control`.

**Cause.** A stripe had 24 blocks whatever their size, and each stripe's fetch carries the whole chain, which the holder
needs to find its extents.

**Fix.** The default stripe has about 12,288 tokens, by the block size of the request's deployment, since a scheduler
does not know a vLLM worker's from its own configuration. The script's largest worker has 144 MiB. An explicit
`pool.stripe_blocks` still applies as it is.

**Test.** `crates/scheduler/src/replication/tests/layouts.rs`:
`the_default_stripe_has_as_many_tokens_in_a_deployment_with_small_blocks`.

**Cost.** None for blocks of 512 tokens or more. A fetch still carries the chain: 1 MB for each of the 81 stripes of a
million tokens.
