# Control connections

## Problem

A scheduler has up to 10,000 connections and a single decision thread. Any peer may pause, stop
reading or vanish behind a packet filter, and must be back about a second after it heals.

## Decisions

- **One task for each connection** encodes, writes, reads and decodes. The state machine's thread only
  moves messages through channels, and one write carries everything that was queued.
- **No buffer while idle.** `tokio_util`'s `Framed` keeps 8 KB in each direction and never shrinks,
  so a connection borrows its thread's spare read buffer instead. The first version allocated 32 KB
  for each read, and a worker's profile then had 12% in `malloc` and `free`.
- **A third handshake step.** Dialers time out after 1 s and retry, so a paused node's accept queue
  fills with abandoned attempts. With two steps each would replace the live connection when the node
  resumes. The dialer now confirms the welcome, which an abandoned attempt never does.
- **The kernel detects dead paths.** Application keepalives at 250 ms on 8,000 gateway-to-worker
  connections would be 64,000 wake-ups a second, so that was not built. `TCP_USER_TIMEOUT` is 2.5 s:
  retransmissions go out at 0.2, 0.6 and 1.4 s, and the next would come at 3.0 s. A lower value would
  also cut a connection whose peer is merely not reading for a moment. With an nftables drop rule
  between a worker and a scheduler for 4, 4.3, 6.6 and 12.9 s, the connection was back 0.65, 0.44,
  0.15 and 0.86 s after the rule was removed.
- **Gateways have their own event queue.** With one bounded queue and 10,000 workers, a gateway's
  connection waited for room behind all of them, and a plan took 7 s.

## TLS

All nodes share one certificate for a reserved name, so that addresses can change without new
certificates. Pool clients must not hold that key, so the client certificate is optional in TLS and
the handshake demands it for every purpose but the pool.

rustls has deprecated its `ring` provider, which lacks post-quantum key exchange. `aws-lc-rs` replaced
it at the cost of a 35 s C build. Their speeds were not compared.

## Detailed rules at 6cdf2c10

If its own name resolves to loopback, a node advertises the address from which it reaches the schedulers.
If they are all on its host, it advertises the host's only address or that of the default route's interface (IPv4 before
IPv6, then the lowest metric). With several addresses and no default route, it refuses to start.

| Limit | Value |
| --- | --- |
| Handshake, before authentication | 4 KiB and 5 s |
| Pending or failed handshakes from one address; one more waits up to 4 ms, and others are closed | 1,024 at once, then 250 a second |
| Pending handshakes; a further one closes the oldest | A quarter of the file descriptor limit, at most 8,192 |
| Pool connections, which tenants share like those of a gateway; a further one is refused | Half of the file descriptor limit, at most 65,536 |
| Admin connections; a further one closes the oldest | 128 |
| Frame between nodes | 32 MiB |
| Frame from a pool client | 1.5 MB |
| Unsent control messages for one peer, after which it is disconnected | 16 MiB |
| Idle pool connection | 60 s |

Without the node certificate or an API key, a peer can only attempt a handshake. A pool client's handshake stops counting
toward the rate limit when it succeeds, but failures from the same address can exclude that client. An address from which a node has
authenticated has no rate limit, so that a client cannot exclude the nodes of its own host. Many addresses together can still
take a node's CPU, so keep the node port off the public internet.

The handshake also compares the protocol version and the `[model]` section. Both sides log a mismatch
with its values, and the listening side counts it in `kvfleet_handshake_failures_total`.
