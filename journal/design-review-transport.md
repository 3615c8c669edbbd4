# Design review: transport, clients, admin port and fault injection

The review was by a model that did not write the code. The findings come from reading the source.

## Fixed

| Finding | Change |
| --- | --- |
| Any client certificate of the authority counted as a node. With an operator's own authority, that includes unrelated services. | The certificate must name `node.kvfleet.invalid`. |
| Unauthenticated handshakes and pool connections could take every file descriptor. | Limits of a quarter and a half of the descriptor limit. |
| The admin port kept any number of idle connections forever, without the token. | At most 128. |
| A pool client without `certificate_directory` sent its API key in plaintext to any address. | It refuses beyond loopback. |
| Frame headers have no checksum without TLS, so a corrupted length could make `get` return `BufferTooSmall` instead of a miss. | The client reads a value that is too long into a temporary buffer, and reports the error only if the checksum passes. |
| One scheduler's rejection failed a pool call, as during a rolling change of keys or versions. | The client tries the others first. |
| A fault proxy stopped at its first `accept` error, which was an unrecorded partition. | It logs and retries. |
| `chaos --fault` accepted worker faults on other roles, and `corrupt` then injected nothing. | An error before the load starts. |

At the handshake and admin limits the oldest connection is closed. A semaphore would be shorter, but
idle connections would hold its permits and exclude nodes and health probes. The handshake limit
adds a `JoinSet` and a `BTreeMap` entry for each accepted connection; that cost was not measured.

Three unused dependencies and `PoolClient::get_tenant` are removed.

## Dial pacing

A gateway that healed from a partition dialed about 950 workers at once, and the TLS handshakes
delayed its refusals to 70-280 ms. An endpoint now starts one attempt every 1 to 2 ms, schedulers
excepted, so reaching 1,000 workers takes 1 to 2 s. Only starts are paced: attempts that a proxy
holds can still complete together. The effect on refusals was not measured in this review.

## Tenant isolation

No defect found. Schedulers and workers derive storage keys from the authenticated tenant, a pool
connection cannot send a fetch or a control message, and aborted zero-copy sends retire their pages.

Small values of one put shared a 64 KiB allocation, so one surviving value could keep 257 times the
memory that it was charged for. Each now gets its own allocation; no test measures that.

## Left

- Tenants share the pool connection limit and the LRU order, and handshakes have no rate limit.
- Extents are named by 64 bits of a key. A tenant can find two of its own keys that collide with
  about 2^32 hashes. The effect on the index was not examined.
- Simulated clients do not use `ResumePacer`, so their resumes arrive as one burst.
