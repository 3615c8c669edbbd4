# Parsing request bodies

The problem: a gateway at full load parses 560 bodies/s of 60,000 token ids (350 KB), or as many
documents of 240 KB. Both were the top entries of its profile.

Figures are medians on one core of a shared AMD EPYC VM, baseline x86-64 code, three alternating runs.

## Token ids

| Parser | `1,2` | `1, 2` | 10-digit ids |
| --- | --- | --- | --- |
| `serde_json` | 624-647 us | 628-668 us | 835-898 us |
| Comma mask, then each element checked and converted in one 64-bit word | 235-251 us | 231-242 us | 776-824 us |
| All checks on 64-byte bit masks; only the conversion for each element (chosen) | 147-152 us | 138-146 us | 855-937 us |

Ids of more than 8 bytes take the scalar path, since no vocabulary has them. That still hurt: an idle
2-core gateway refused a million random `u32` ids (12 MB) in two of three tries, because parsing
outlasted the admission window. The options are now parsed before the bulk, so any slow prompt can
be admitted on an estimate.

A wrong lead: with `lto = "off"` the iterator adapters and SIMD intrinsics were not inlined, and
the parser looked twice as slow. That setting also disables ThinLTO inside a crate.

## Documents

Prose has an escape every 25 bytes, and `serde_json` took 366-430 us for 240 KB. `sonic-rs` took
303-400 us, so a change of library would not help: both mispredict a branch at each escape. The
chosen decoder finds the backslashes of a 64-byte window at once and copies fixed lengths. It was added
together with cached prefix hashes (`tokenizer.md`), and the two were measured only together: 2.06
to 1.55 CPU-ms per request in one run of each.

## Keeping `serde_json` for everything else

A first pass bounds depth and value count, which `serde_json` does not do for ignored fields, and
finds the bulk. The bulk is cut out, `serde_json` validates the rest, and strings return by a random
marker. The three parsers are fuzzed against `serde_json` (`KVFLEET_FUZZ_CASES=2000000 cargo test -p
kvfleet-gateway --lib fuzzed`). The only difference found was in the test, which had mutated a key into `n`.

## Parsing frame by frame

The problem: the profile of a 240 KB prose request (1.93 ms) had 11% in string decoding and 12% in
finding the string's end, twice, because prose is full of `\"`. Ids took 0.29 ms instead of the
0.15 ms above, since the body was copied into a cold buffer and the ids into another, and bodies over
512 KB moved to another core as well.

The scanner is now resumable and runs on each frame as hyper delivers it. Ids are hashed after every
8 KB of text and never stored, which works because prefix hashes do not depend on `cache_salt`, which
may follow the prompt. Strings are decoded in the pass that finds their end. With AVX-512 (VBMI2) a
window takes a fixed number of instructions: permute and multiply-add for 16 ids, compress for
escapes. Other CPUs keep the loops above. The fuzz tests run both, with random frame boundaries, and
found no difference from `serde_json` in a million cases each.

Single runs on 4 cores, some minutes apart; shares are from `perf`. The host's speed later proved to
change twofold within a minute, so the shares are more reliable than the totals. The streaming and the AVX-512 loops
were made together, so only their sum was measured for each stage.

| CPU-ms for each request | Before | After |
| --- | --- | --- |
| 60,000 ids: parsing and copying the body | 0.33 | 0.10 |
| 60,000 ids: all | 0.87 | 0.68 |
| Prose: finding the end, decoding and copying | 0.46 | 0.07 |
| Prose: all, with short tokenizing on the HTTP thread too | 1.93 | 1.56 |

It also removed the unbounded whitespace skip, and ids no longer need the CPU pool or an estimate: a
million 10-digit ids are admitted 17 ms after their last byte.

| Not built | Why |
| --- | --- |
| Caching the prefix hashes of id prompts | The salt may arrive last, and a follow-up seldom meets its gateway again. With six gateways an estimated 28% of requests would hit, for 5% of the gateway's time |
| Multi-buffer SHA-256 | A block's message starts with its parent's hash, so only different requests can run side by side. At 500 requests/s they seldom overlap, and waiting costs admission time |
| Interleaving the parser with SHA-256, which is bound by latency | At most 7%, and it mixes SSE and AVX-512 instructions in one loop |

## What was removed

The target of 0.57 ms for each request was retired, because no gateway limits the load at which
requests are good. `parsing/avx512.rs` and the string decoder `parsing/long_string.rs` served only
that target, and held all the `unsafe` code of parsing. Their last commit is 17eee01. By the figures
above they saved at most 0.1 ms for 60,000 ids and 0.4 ms for 240 KB of prose. `serde_json` now
decodes every string.

Two parts stay. The scanner sets long strings aside undecoded, so that the options are known at the
last byte, and a 32 MB body gets its 400 instead of a refusal for being late. The portable id parser
hashes ids as they arrive, for the same reason, and saves 0.5 ms for 60,000 ids over `serde_json`:
0.15 cores at 300 requests/s.
