# An evolvable wire format

## Problem

Frames were postcard, which writes values in declaration order and nothing else. Any added field or
variant changed the meaning of the bytes, so every protocol change needed the whole fleet stopped.

## Options

Encode + decode time in microseconds, and size, for a request of 60,000 tokens, a token batch of four
runs and a report with one extent. Best of 15 rounds of 500, one core, mimalloc, unchanged message types.

| Codec | PlanRequest | PlanReply | Reserve | Tokens | Report |
| --- | --- | --- | --- | --- | --- |
| postcard 2 (before) | 0.7 + 1.1, 2,032 B | 0.2 + 0.5, 169 B | 2.8 + 3.5, 4,026 B | 0.1 + 0.2, 73 B | 0.2 + 0.4, 189 B |
| **rmp-serde 1.3, named** | 0.5 + 1.6, 2,366 B | 0.6 + 1.7, 915 B | 2.1 + 5.6, 5,123 B | 0.1 + 0.4, 323 B | 0.4 + 1.6, 1,097 B |
| rmp-serde, positional | 0.5 + 2.0, 2,170 B | 0.5 + 1.2, 267 B | 3.0 + 6.4, 4,343 B | 0.2 + 0.3, 87 B | 0.3 + 0.8, 250 B |
| cbor4ii 1.2 | 0.2 + 1.7, 2,248 B | 0.5 + 2.6, 929 B | 1.4 + 7.5, 5,016 B | 0.1 + 0.8, 323 B | 0.4 + 2.0, 1,097 B |
| minicbor-serde 0.7 | 1.1 + 1.6, 2,248 B | 1.4 + 2.2, 929 B | 6.4 + 5.5, 5,016 B | 0.4 + 0.5, 323 B | 1.4 + 2.6, 1,097 B |
| postbag 1.1, slim | 3.1 + 7.6, 2,043 B | 4.0 + 9.5, 237 B | 14 + 63, 4,101 B | 1.3 + 2.3, 91 B | 2.3 + 4.8, 216 B |
| postbag 1.1, full | 5.1 + 14, 2,262 B | 9.8 + 29, 950 B | 15 + 64, 4,953 B | 1.8 + 5.0, 348 B | 5.5 + 12, 1,141 B |

- postbag, a fork of postcard for exactly this purpose, was the first guess. It boxes a reader and
  allocates a buffer for each struct, and is 6 to 50 times slower than postcard.
- Positional MessagePack rejects a struct with more fields than the reader knows.
- serde-brief with indices and packed serde_cbor did not decode four of the five messages.
- Protocol Buffers (prost) and derive-based minicbor were not measured. They need a second set of
  types or a number on every field, and the simulator passes the Rust types unserialized.

## Decision

Named MessagePack. It costs about 1 us more for each message, and order never matters, so two
independent changes cannot collide. The price is size. Token runs are the most frequent value, so they
have one-letter keys, and `NodeId` and `AttemptId` are tuples.

rmp-serde cannot skip the payload of an unknown variant for `#[serde(other)]`. So `other` serves only
enums without data; lists in reports drop unknown elements, because a dropped report would leave a
gap in the sequence and cause endless resyncs; and any other unknown variant drops its frame.

The handshake still compares `vocab_size` and `mean_output_tokens`. They change no block, but they
change the answer, which must not depend on the worker that a stream migrates to.

## Version 4: no more running beside old releases

Additive frames kept releases 0.2.0 to 0.4.0 on one version, but not for free. Each fix of a deletion or
of corruption needed a second path for peers without it: optional checksums, a weights digest that matched
anything, two kinds of put, and a conversion of handed-over blocks. Those paths had bugs of their own, and an
old client could not be fixed at all. Release 0.5.0 raises the version and drops them, 164 source lines outside the deletion log.
The additive rules stay for later releases.

**The refusal.** An old dialer reads the listener's preamble first, and would print only "the peer has protocol
version 4, but this build has 3". So the listener answers with the dialer's own version and an ordinary refusal frame.
The released worker and Python client then print the upgrade step. An old listener's log cannot be changed, but the new dialer's has the step.

**The procedure.** Restarting everything at once took 6.5 s without service, and failed the open requests. Full caches would add
their time to reach the SSDs. But two versions that refuse each other are a partition, and each side of a partition
serves. Upgrading in two halves left no gap beyond those between arrivals, and 98.7 to 99.9% good at load 0.4 (seeds 1 to 5, dev profile, two clusters on three cores). At load
0.9 half of the fleet is too small, and 73% were good. The new half starts cold, because stored blocks wait for every scheduler's log.

**Test frames.** The samples were frames captured from 0.2.0, so fuzzing never saw a later message. Tests now build
values from each type's `Deserialize` implementation with a seeded generator, which covers new fields and variants without an edit.
A hand-written list would go stale in the same way, and `arbitrary` would need a derive on every message type.
