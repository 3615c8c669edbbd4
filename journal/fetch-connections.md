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
