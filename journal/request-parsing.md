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
chosen decoder finds the backslashes of a 64-byte window at once and copies fixed lengths. It landed
together with cached prefix hashes (`tokenizer.md`), and the two were measured only together: 2.06
to 1.55 CPU-ms per request in one run of each.

## Keeping `serde_json` for everything else

A first pass bounds depth and value count, which `serde_json` does not do for ignored fields, and
finds the bulk. The bulk is cut out, `serde_json` validates the rest, and strings return by a random
marker. The three parsers are fuzzed against `serde_json` (`KVFLEET_FUZZ_CASES=2000000 cargo test -p
kvfleet-gateway --lib fuzzed`). The only difference found was in the test, which had mutated a key into `n`.
