# Persistent fetch connections

## Problem

At 1,000 workers a request opened about eight TLS connections. A connection carried one fetch at a
time, a worker kept 64 idle ones for 30 s, and a cancelled fetch closed its connection.

## Options

The figures in this list are estimates for 3,000 requests/s, not measurements.

- **A larger pool.** 24,000 fetches a second over a million directed pairs use each pair every 42 s, so
  new connections fall below 0.1 a request only after three minutes, and later with uneven homes. Two
  ranges from one source, and every cancellation, still need a new one.
- **HTTP/2 or QUIC.** `h2` streams open in one direction, which doubles the connections, and each has
  tables and buffers. The frames that are needed here are four: open, cancel, reply and abort.
- **One connection for each pair, shared in both directions** (chosen). It needs no flow control,
  because a reader has reserved memory for all that it asks for and the holder's state machine has a
  window. Streams take turns of 64 KiB, with `TCP_NOTSENT_LOWAT` at the same size.
- **Opening them ahead of use** (chosen, with TLS only). Sharing alone halves the warm-up. Each joining
  worker gets the list of earlier ones and dials one every 20 ms, so a fleet of 1,000 is connected 20 s
  after it starts, and no existing worker needs an update when another joins.

Blocks of 64 KiB or more keep a connection for each stream: they are sent without a copy on their own
threads, and a handshake is small beside them. Their pools now follow the descriptor limit and keep a
connection for 15 minutes.

## What sharing could have broken

- A worker with a wrong `--advertise` would be reachable over the connections that it dialed, and by no
  one else, which hides the fault. A worker offers its connections for the reverse direction only after
  it has reached itself at that address.
- A dead idle connection would fail the next fetch. That fetch is repeated once on a new connection.
- A corrupt length prefix or TCP's backoff after a partition would stall every later fetch of the pair.
  A connection that has answered nothing for 2 s is replaced.
- Keepalives at the control network's 1 s would be a million packets a second. They are at 120 s.

## Connections that follow the topology

The mesh gave each worker a socket for every other, and each join up to 1,024 handshakes. Now that plans keep a
session in its domain, most of those would never be used. A worker preconnects and keeps connections only within its
domain. Of the others it keeps the 32 most recently used, for 60 s. A fleet without names is one domain, and is unchanged.

- A timeout alone would leave the count proportional to the rate of remote fetches, and a limit alone would never free anything.
- The old eviction closed a busy connection right after its last write. That close is a reset, which discards bytes in flight. A
  connection's own task now closes it, after a second without a frame. A fetch that races with that is repeated on a new connection.

`benchmarks/connections.py`, dev profile, on three cores of a busy machine, with `--schedulers 1 --stream-interval 200ms`. At load 0.2,
`worker.report_interval` was 200 ms and `scheduler.worker_timeout` 2 s. At load 0.015 they were 1 s and 5 s. All runs had three gateways, and CPU time includes the idle cost.

| Workers | Load | Topology | Seeds | Mean sockets | Dials a request | CPU ms a request | p99 TTFT, ms | Good, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 120 | 0.2 | None: the full mesh | 1, 2, 3 | 129, 132, 131 | 0.05, 0.00, 0.02 | 15.9, 15.1, 14.5 | 320, 299, 305 | 100 |
| 120 | 0.2 | Domains of 20, plans that ignore them | 1 | 61 | 1.67 | 19.0 | 320 | 99.3 |
| 120 | 0.2 | Domains of 20 | 1, 2, 3 | 31, 31, 31 | 0.00 | 13.7, 14.3, 12.5 | 328, 298, 305 | 99.8, 100, 100 |
| 120 | 0.015 | Domains of 20 | 1 | 31, at most 34 | 0.05 | 41.6 | 222 | 100 |
| 360 | 0.015 | Domains of 20 | 1 | 26, at most 33 | 0.24 | 36.8 | 297 | 100 |

The second row is this change by itself, and its worst case: the handshakes cost 19% more CPU time. With the default
intervals at load 0.3, where the mesh was 99.0% good and nearly filled the cores, that variant collapsed in both runs. So a
flat fleet keeps its mesh. Baseline policies and domains of one role should pay that cost too; they were not measured.

The last two rows have only 200 and 632 requests, so their p99 is noisy; both medians were 33 ms. The 360 workers had not yet opened
every connection of their domains. My guess is that preconnects timed out during the start, since they are not repeated.
1,020 workers saturated the three cores while they started, so there is no figure for that size. Every gateway still dials every worker,
which at nine gateways would add 6 sockets to the 31.

Both sizes then ran side by side on 32 cores, in a release build with default settings, at load 0.2 with seed 4392. Both were 100% good.

| Workers | Gateways | Mean sockets (most) | CPU ms a request | p99 TTFT, ms |
| --- | --- | --- | --- | --- |
| 120 | 3 | 34.4 (39) | 21.0 | 300 |
| 1,000 | 8 | 36.8 (42) | 17.7 | 301 |

At load 0.5, a run of 1,000 workers collapsed to 0.08% good, with late and missing outcomes. The machine was out of CPU. These runs scored 15 to 25 s after 25 s, one at a time on 32 idle cores:

| Workers | Load | Good | CPU ms a request: workers | Gateways | Three schedulers |
| --- | --- | --- | --- | --- | --- |
| 120 | 0.2 | 100% | 17.1 | 6.0 | 6.4 |
| 1,000 | 0.2 | 100% | 17.2 | 5.5 | 2.5 |
| 120 | 0.5 | 100% | 12.6 | 4.6 | 3.3 |

No kind of node costs more for a request in the larger fleet. But 1,500 requests/s at 20 ms are 30 cores before the generator. Two repeats, over HTTP/1.1 and HTTP/2, had under 5% of idle time, and
their measurement fell behind its schedule. [Earlier runs](thousand-processes.md) fitted twice that rate with 1 byte a token and four gateways. After 50 s, the 1,000 workers still had 54 sockets each against 37,
which I attribute to connections of the start that had not reached their idle timeout of 60 s.

Dialing workers on demand was not built. Any gateway can get any session, so at rated load each of 8 gateways would use each of 1,000 workers about every 1.3 s, by calculation. No connection
would be idle, and a handshake would count against the admission cutoff.

## Detailed rules at 6cdf2c10

| Peer | Opened | Idle connections that a worker keeps |
| --- | --- | --- |
| In the same domain, or any peer without `--zone` and `--domain` | With TLS, a joining worker dials up to 1,024, 50 a second. Otherwise at first use. | 2,048, or an eighth of its file descriptor limit if that is less |
| In another domain | At first use | The 32 most recently used, for up to 60 s |

The connections of large blocks are in two more pools with these limits, which close them at their next fetch.
`kvfleet_fetch_connections_opened_total` counts a worker's dials. Readers report each fetch, as evidence of health.

Each thread keeps up to 32 idle connections, and at most one of them among the descriptors that are left to the application:
the last 32 of the process's limit and one more for each idle connection, up to a quarter of the limit. Beyond that, calls connect again, which is slower.
