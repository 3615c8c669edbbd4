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

No GPU was available for the connector's copy code, so it has still not run (K8).
