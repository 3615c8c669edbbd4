# Encryption of large blocks

## Problem

Separate machines require certificates, and in release 0.2.0 TLS made a transfer three times as expensive:
1.05 to 1.3 CPU-s/GB against 0.35 to 0.4. The cipher explains only 0.13 of that. rustls copies each byte twice
in each direction, allocates each 16 KiB record and reads the socket 4 KiB at a time, and the sender loses
`vmsplice`.

Two machines appear below, both KVM guests with 32 vCPUs. **Zen 5** (EPYC family 26, AVX-512) was busy with
builds, so it gives only costs on one or five reserved cores. **Zen 3** (EPYC family 25, AVX2) was idle and
gives all figures on 16 cores. An unencrypted get costs 0.42 CPU-s/GB on the first and 0.6 on the second.

## The two designs

**`tls`** keeps every byte in TLS records. The unbuffered API of rustls 0.23 was not tried. Instead rustls does the
handshake and hands over its traffic keys, as it does for kernel TLS, and `direct_tls.rs` frames the records.
It encrypts from the block into a 256 KiB buffer and decrypts into the destination. The sender still encrypts at
each hop and copies into the socket.

**`per-block`** encrypts a block when it is created and stores the ciphertext. A holder splices it. The key and
the tags go first, in TLS.

`bench-pool --clients 4 --one-worker` with 1 MiB values, on five Zen 5 cores, one run each, both with AES-128-GCM:

| | Put GB/s | CPU-s/GB | Get GB/s | CPU-s/GB |
| --- | --- | --- | --- | --- |
| Unencrypted | 8.7 | 0.56 | 11.9 | 0.42 |
| `tls` | 5.5 | 0.90 | 6.1 | 0.81 |
| `per-block` | 8.5 | 0.57 | 13.4 | 0.37 |

That build had no LTO, which makes streaming XXH3 four times slower and so flatters `per-block`. The final
comparison is under "Results". `per-block` is the default.

## Decisions within `per-block`

- **One connection.** The ciphertext lies between the TLS records of the same TCP connection. A second, plain
  connection would need its own authentication, pairing and failure handling. The price is a socket adapter
  that keeps rustls from reading past a record. The first version failed because `poll_read` of tokio-rustls
  continues into the next record; `poll_fill_buf` does not.
- **ALPN selects the design.** A put leaves before the answer to our own handshake arrives, so a field in that
  handshake would come too late. A node of 0.2.0 offers no protocol and gets plaintext in ordinary TLS. A
  cluster with one old and one new worker, in both orders, gave right answers and served old and new pool clients.
- **Ciphertext has its own memory.** With `vmsplice`, a reader on the same host can confirm a run early and read
  the pages after they are reused. That was acceptable without TLS, where every local process is trusted, but a
  tenant is not. So blocks are never encrypted in place, and no page that was sent ever holds plaintext.
- **The tags replace the checksum**, because they bind the storage key too. Checking XXH3 on arrival and the tags
  only at use would be cheaper on paper, but a forged block would then enter the cache and be forwarded.
- **The SSD holds plaintext.** Ciphertext there would save two passes but change the format, and a key beside its
  block protects nothing.

## The cipher

A decode worker decrypts every block of every prompt, also those that it already holds, so the cipher counts
more than in a transfer. With AES-128-GCM on 16 Zen 3 cores, gets reached only 63 to 76% of the unencrypted
rate with 1 MiB values, and the full-size workload took 1.3 to 1.6 times the CPU.

CPU-s/GB on one Zen 5 core, with chunks of 64 KiB, as medians of five passes:

| Operation | In the cache | Block in DRAM |
| --- | --- | --- |
| XXH3 | 0.025 | 0.047 |
| `memcpy` to or from a cached buffer | 0.012 | 0.04 |
| AES-128-GCM: encrypt, decrypt | 0.076, 0.074 | 0.113, 0.142 |
| AES-256-GCM | 0.078, 0.079 | 0.101, 0.140 |
| AEGIS-128L | 0.071, 0.080 | 0.087, 0.112 |
| AEGIS-128X2 | 0.038, 0.040 | 0.064, 0.087 |
| **AEGIS-128X4** | 0.020, 0.023 | 0.065, 0.073 |

| AEGIS-128X4 with the block in DRAM | CPU-s/GB | Kept |
| --- | --- | --- |
| Decrypt and hash | 0.101 to 0.114 | |
| Copy to a cached buffer first, and decrypt there | 0.094 | yes |
| Prefetch all, half or a quarter of the next chunk while hashing | 0.135, 0.125, 0.123 | no |
| Chunks of 16 KiB | 0.124 | no |
| Encrypt in a cached buffer and copy out, against 0.068 | 0.051 | yes |

A pool client that receives into the caller's buffer and decrypts there got 19.6 to 22.4 GB/s. Through a cached
buffer it got 19.7 to 25.8, and never writes an unauthenticated byte to the caller, so that stayed.

AEGIS is not approved under FIPS 140. Deployments that need AES-GCM select `tls`.

## Roofline of the path between two engines

CPU-s/GB on Zen 5. The user-space passes come from the tables above, which
`cargo run --release -p kvfleet-transport --example pass_costs` repeats for the code in use. The kernel's parts are
estimates from profiles and from the bare sockets in [bulk transfer](bulk-transfer.md).

| Pass | Unencrypted | `per-block` | `tls` | DRAM traffic |
| --- | --- | --- | --- | --- |
| 1. The prefill engine writes a cached chunk | 0.025 | 0.025 | 0.025 | |
| 2. Checksum or encryption | 0.025 | 0.020 | 0.025 | |
| 3. Copy to the block | 0.04 | 0.04 | 0.04 | 1 write |
| 4. TLS encryption | | | 0.12 | `tls`: 1 read |
| 5. Copy to zeroed socket pages | | | 0.12 | `tls`: up to 1 write |
| 6. TCP at both ends | 0.14 | 0.14 | 0.14 | |
| 7. Copy from the socket | 0.12 | 0.12 | 0.06 | 1 read, 1 write |
| 8. TLS decryption into the block | | | 0.11 | |
| 9. Checksum or tags, in the cache | 0.025 | 0.023 | 0.025 | |
| 10. The decode engine reads, decrypts and digests | 0.047 | 0.094 | 0.047 | 1 read |
| Total | 0.42 | 0.46 | 0.71 | 4, or up to 6 |

A further hop repeats 4 to 9, and a follow-up on the same decode worker repeats only 10. With vLLM, 1 is a copy
from shared memory into a plaintext buffer, 2 reads that buffer again, and 10 ends with a copy to shared memory.
An SSD write adds a decryption, a checksum and three copies, and an SSD read a checksum, an encryption and two copies.

For a get, only TCP and the copy from the socket remain beside the cipher's 0.023. Removing them needs RDMA or a
network card that receives into the destination. A put is further from its bound, because the client writes its
ciphertext to DRAM so that it can be spliced. That is four passes over DRAM instead of two.

## Results

`kvfleet bench-pool --seconds 1 --one-worker --value-size SIZE --clients N [--tls]` on 16 Zen 3 cores, in three
rounds that alternate with Mooncake Store 0.3.15. That does not encrypt, and was tuned to 16 I/O threads, 16 lanes,
slices of 1 MiB and Reno. Figures are GB/s, as the median and range.

| Case | Unencrypted | `per-block` | Mooncake Store |
| --- | --- | --- | --- |
| Get, 1 MiB, 4 clients | 25.4 (24.1-31.1) | 24.2 (21.9-28.7) | 11.9 (11.3-13.0) |
| Get, 16 MiB, 4 clients | 22.6 (22.1-27.6) | 24.2 (24.0-26.2) | 12.3 (11.7-12.5) |
| Get, 1 MiB, 1 client | 17.5 (17.4-19.2) | 17.2 (15.3-17.3) | 6.0 (5.9-6.3) |
| Get, 64 KiB, 4 clients | 17.9 (17.2-19.0) | 16.4 (16.1-17.4) | 2.6 (2.5-2.7) |
| Get, 1 MiB, 1 Python client | 17.6 (14.8-18.5) | 16.4 (16.3-18.1) | as 1 client |
| Put, 1 MiB, 4 clients | 19.9 (17.3-21.2) | 13.4 (13.0-14.2) | 12.2 (11.3-12.5) |
| Put, 16 MiB, 4 clients | 18.4 (18.0-21.0) | 13.4 (13.2-13.5) | 12.7 (12.0-13.3) |
| Put, 1 MiB, 1 client | 14.6 (14.5-15.3) | 10.5 (9.6-11.1) | 7.0 (7.0-7.2) |
| Put, 64 KiB, 4 clients | 15.4 (14.1-16.1) | 9.0 (8.7-9.2) | 2.4 (2.2-2.4) |
| Put, 1 MiB, 1 Python client | 15.5 (13.6-16.1) | 10.1 (9.0-10.8) | as 1 client |

With 1 MiB and 4 clients, `tls` gets 10.4 (10.4-13.4) GB/s at 1.42 CPU-s/GB, against 0.63 for `per-block` and
0.58 unencrypted. It puts 9.7 (8.8-11.8). [Full-size blocks](full-size-blocks.md) has the serving path.

## Detailed rules at 6cdf2c10

With `per-block`:

- A block is encrypted in chunks of 64 KiB. Each chunk has its own nonce, and its tag also covers the
  block's storage key, its length and the chunk's index.
- A worker authenticates a whole block before it stores or forwards it. It treats a changed block like
  one that fails its checksum: the block is fetched elsewhere or recomputed.
- A pool client copies a chunk to the caller's buffer only after it has authenticated it. A changed
  value is a miss.
- A key is kept only in memory. The copy beside its block is overwritten when the block is dropped.
  Transfer buffers are zeroed after use. The encryption protects the network, and not a
  process's memory or a worker's SSD.
- Memory from which a worker sends ciphertext never holds plaintext. A reader that delays its reads
  until that memory is reused gets ciphertext for which it has no key.
