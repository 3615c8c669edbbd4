# What the fixes of 0.4.0 cost on the request path

ad1a28e (0.3.0) against feddb8b, which has the fixes of deletions, wrong answers and pool accounting, and zeroes freed memory in workers.
It lacks the later fixes of admission, roles and the HTTP server, and the frames' checksums. Three alternating runs on 32 idle cores (AMD EPYC).

| Measurement | 0.3.0 | feddb8b |
| --- | --- | --- |
| `bench-pool --clients 4 --seconds 2`, 4 KiB: put, GB/s | 2.45 to 2.70 | 2.39 to 2.67 |
| The same: get | 3.47 to 3.55 | 3.18 to 3.51 |
| 1 MiB: put | 23.4 to 25.3 | 22.2 to 24.9 |
| 1 MiB: get | 30.1 to 32.2 | 29.1 to 32.0 |
| `bench --load 1.0 --duration 10s`: good | 100% | 100% |
| The same: p99 TTFT, s | 1.49 to 1.70 | 1.50 to 1.55 |
| The same: cores of all nodes | 0.72 to 0.78 | 0.79 to 0.93 |

## With the fixes of admission and the zeroed transfer buffers

ad1a28e against 2591220, three alternating runs of 8+12 real workers, with 20 s of warm-up and 40 s scored. The seven clusters of a run
shared the machine, on 4 to 7 cores each. Ids are from `kvfleet bench`, and text is from `benchmarks/text_load.py`, which counts a complete
answer that started within 2 s. Each cell has the three runs in order.

| Measurement | 0.3.0 | 2591220 |
| --- | --- | --- |
| Ids, load 1.0: % good | 100, 100, 100 | 100, 100, 99.95 |
| The same: p99 TTFT, s | 1.46, 1.48, 1.48 | 1.46, 1.47, 1.53 |
| Ids, `hot-prefix` | 100, 100, 100 | 100, 100, 99.95 |
| Ids, load 1.5 | 87.2, 86.4, 86.3 | 86.5, 86.8, 86.7 |
| Ids, load 3 | 50.7, 50.9, 50.8 | 50.8, 51.0, 49.6 |
| Text, 60 requests/s | 100, 100, 100 | 100, 100, 100 |
| Text, 90 requests/s | 90.1, 90.1, 89.7 | 89.6, 90.0, 89.6 |
| Text, 180 requests/s | 53.6, 53.6, 53.6 | 50.9, 54.1, 52.8 |
| Pool, 4 KiB: put, GB/s | 2.74, 2.49, 2.79 | 2.41, 2.22, 1.76 |
| The same: get | 3.52, 3.39, 3.58 | 3.31, 3.16, 1.94 |
| Pool, 1 MiB: put | 24.2, 24.3, 24.0 | 24.3, 24.7, 16.9 |
| The same: get | 31.8, 32.2, 31.2 | 30.6, 31.5, 21.4 |

No admitted request failed in any run. In the third run of 2591220, the machine's virtual CPUs waited 737 s for the host, against 2 to 7 s
in the other five. `bench` exited with 1 at loads 1.5 and 3 in that run; its output was not kept, so the failed check is unknown.
In the two other pairs, small puts are 11% slower and small gets 6%. `hot-prefix` was not run with text.

## With the zeroed cipher stack

ad1a28e against bf89039: `bench-pool --seconds 1 --one-worker` on 16 idle cores. Each cell is the median of three alternating runs in GB/s,
unencrypted and with `--tls`.

| Operation | 0.3.0 | bf89039 |
| --- | --- | --- |
| Get 1 MiB, 4 clients | 24.4, 23.5 | 27.9, 26.5 |
| Get 16 MiB, 4 clients | 25.5, 25.2 | 28.1, 27.5 |
| Get 64 KiB, 4 clients | 18.7, 16.9 | 19.6, 17.0 |
| Get 1 MiB, 1 client | 19.5, 18.5 | 21.5, 18.8 |
| Put 1 MiB, 4 clients | 18.4, 13.0 | 21.8, 13.4 |
| Put 64 KiB, 4 clients | 16.5, 9.2 | 14.9, 8.5 |

Puts of 64 KiB are 8 to 10% slower. No get is slower, so the README's 24 GB/s stands. Mooncake Store was not run again.

## With the last fixes of the scheduler and the gateway

ad1a28e against b5cc9bd, three alternating runs of 8+12 real workers with 20 s of warm-up and 40 s scored. Four clusters at a time had 8 cores each.
Ids use seed 5. No admitted request failed, and `bench` exited 0 in every run.

| Measurement | 0.3.0 | b5cc9bd |
| --- | --- | --- |
| Ids, load 1.0: % good | 100, 100, 100 | 100, 100, 100 |
| The same: p99 TTFT, s | 1.75, 1.72, 1.73 | 1.72, 1.73, 1.73 |
| Ids, `hot-prefix` | 100, 100, 100 | 99.95, 99.95, 100 |
| Ids, load 1.5 | 85.5, 85.4, 85.7 | 86.0, 85.4, 85.6 |
| Ids, load 3 | 49.3, 49.7, 49.6 | 49.7, 48.5, 49.2 |
| Text, 60 requests/s, with and without `--hot-prefix` | 100, 100, 100 | 100, 100, 100 |
| Text, 90 requests/s | 89.9, 90.4, 89.9 | 90.2, 89.8, 90.3 |
| Text, 180 requests/s | 52.9, 53.2, 53.0 | 52.6, 53.3, 54.3 |
| `bench-pool --clients 4 --seconds 2 --tls`, 4 KiB: put, GB/s | 1.78, 1.83, 2.03 | 0.37, 0.33, 0.31 |
| The same: get | 2.20, 2.30, 2.19 | 2.43, 2.02, 2.00 |
| 1 MiB: put | 13.7, 13.8, 16.2 | 16.6, 14.8, 11.9 |
| 1 MiB: get | 25.9, 27.4, 30.8 | 33.4, 28.7, 21.1 |

Encrypted puts of 4 KiB had a sixth of the throughput, at twice the CPU time for each byte. No earlier comparison covered that case. Without TLS
they were 11% slower in one pair of runs. The cause was [a bug, which is fixed](bugs/encrypted-small-values-trimmed.md).

## With the smaller tokenizer cache and the repaired slot trimming

ad1a28e against d74ca02, by the same method, but with 60 s scored for text. No admitted text request failed, and `bench` exited 0 at loads 1, 1.5 and 3 and
for `hot-prefix`. The goodput with ids was not kept.

| Measurement | 0.3.0 | d74ca02 |
| --- | --- | --- |
| Ids, load 1.0: p99 TTFT, s | 1.76, 1.74, 1.74 | 1.73, 1.73, 1.74 |
| Ids, `hot-prefix` | 1.59, 1.59, 1.58 | 1.57, 1.57, 1.58 |
| Text, 60 requests/s, with and without `--hot-prefix`: % good | 100, 100, 100 | 100, 100, 100 |
| Text, 90 requests/s | 90.1, 90.4, 90.3 | 90.2, 90.3, 90.0 |
| Text, 180 requests/s | 52.9, 53.9, 51.4 | 53.3, 53.0, 51.1 |
| Encrypted 4 KiB: put, GB/s | 2.05, 1.91, 2.02 | 2.10, 1.93, 2.10 |
| The same: get | 2.49, 2.23, 2.41 | 2.43, 2.11, 2.55 |
| 1 MiB: put | 16.7, 15.1, 15.9 | 15.4, 15.7, 16.1 |
| 1 MiB: get | 32.2, 29.6, 29.7 | 29.9, 29.1, 30.5 |

No GPU was available for the connector's copy code, so it has still not run (K8).
