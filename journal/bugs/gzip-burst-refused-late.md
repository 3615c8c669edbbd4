# A burst of gzip bodies over HTTP/2 was refused late (K19)

Found by a model that measured the bursts that `gateway-overload.md` had left out.

Method: three bursts of each kind, on a connection for each request or on four HTTP/2 connections. The gateway has one core of a busy machine. The client
and three other nodes share a second. A refusal is late if it is read over 50 ms after the client's last write. The debug build is optimized.

Cause: a gzip body yielded after every 32 KiB of output. All streams of a burst therefore passed the check of their wait before any had waited, and then ended late together.

Fix: a body yields after 640 KiB of input and output, so a typical one ends before the next starts. An HTTP/2 connection also reads no more until its input is
decompressed (`body-reading-without-share.md`); that change alone did not help. Cost: other tasks can wait a few milliseconds for such a turn.

Each cell has the late refusals, and the slowest in ms. Figures in parentheses are from before both changes.

| Burst | HTTP/1.1 | With TLS | HTTP/2 | With TLS |
| --- | --- | --- | --- | --- |
| 1,000 of 6 KB | 0, 31 | 0, 19 | 0, 49 | 0, 32 |
| 300 of 350 KB, ids | 0, 36 | 0, 14 | 75, 67 | 0, 23 |
| 300 of 240 KB, text | 19, 57 | 0, 19 | 77, 58 | 0, 33 |
| 100 of 350 KB in 155 KB of gzip | 2, 51 | 0, 47 | 0, 43 (219, 82) | 87, 58 (231, 87) |
| 300 of 120 KB in 11 KB of gzip | 0, 35 | 0, 26 | 0, 37 (605, 93) | 0, 33 (399, 74) |
| 2 of 5.8 MB | 0, 21 | 0, 15 | 0, 9 | 0, 10 |
| 12 of 5.8 MB | 32, 112 | 23, 112 | 0, 14 | 0, 16 |

Open: in each cell with late refusals, the gateway used 61 to 97% of its core while the client wrote the burst. Over HTTP/1.1, the slowest `x-refused-after-ms` was within
6 ms of the client's figure, also for bodies of 5.8 MB. Over HTTP/2 it was up to 29 ms lower, probably because requests also wait in the client's socket.

`slow-body-refused-late.md` describes a reverted attempt to shorten the last row, and has the expected failures.

Test: `a_typical_gzip_body_ends_before_the_next_one_starts`, which fails with turns of 32 KiB.
