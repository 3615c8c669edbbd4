# Smaller leads on vLLM

**Found by** an independent tester (a model), or compiled from the documents. They have no scripts.

**`seed: -2` with `n: 3`.** The second choice gets the seed -1, which means none. It is random in vLLM too, so that is no bug. But
with `seed: -1`, the gateway gave the later choices the seeds from 0, so they repeated in every request. It now drops that seed.
The test is `test_the_seed_minus_one_seeds_no_choice`.

**`tool_choice: null`.** By its source, vLLM parses the calls and then drops them. The gateway treats null as absent, like every
other null, and keeps the calls. That stays, and is documented.

**`hardware.decode_prefix_sharing = false`.** A worker overwrote it with its engine's ability. It now needs both. The test is
`prefixes_are_shared_only_if_the_config_and_the_engine_allow_it`.

**LMCache with a small sliding window.** With a window of 129 tokens and blocks of 128, a real engine of 0.5.0 stops at its start,
with LMCache's message about the two sizes, and not at its first store. The manual now lists that refusal.

**Still open, with tests that are expected to fail.** A deletion leaves the bytes in an engine's memory: an adapter learns of a
deletion only from a later request, and erasure before the 200 would make each engine a member of the roster. A paused LMCache
server blocks its engines until their heartbeat timeout: a shorter one would also end healthy connections whose ping waits behind
a large store. A `RuntimeError` still names no request. None of these was attempted in code.
