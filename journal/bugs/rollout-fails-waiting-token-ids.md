# A waiting flex prompt of token ids could not move to a later version

A known issue of 0.5.0. It got 502 if the remaining version had joined after it and had another block size.

**Cause.** For the simulated engine, the scanner kept only the hashes of token ids, unless a known version needed the ids.

**Fix.** The scanner keeps the ids until the body ends, and then drops them unless the request may be flex.
On real processes, the request got 502 without this change, and the new version's answer with it.

**Test.** `crates/gateway/src/models/discovery.rs`: `a_flex_prompt_of_token_ids_can_be_hashed_for_a_version_that_joins_later`.

**Cost.** With the simulated engine, every prompt of ids is copied once, and a waiting flex one holds 4 bytes for each token, as with a real engine.
