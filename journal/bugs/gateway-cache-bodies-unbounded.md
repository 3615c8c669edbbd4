# Bodies of /v1/cache requests took memory without bound

Found by an independent tester (a model), area: gateway. Script: `security/gateway-cache-bodies-unbounded.py`.

Each HTTP/2 connection with 4,096 unfinished gzip bodies added 488 MB. Six now add 257 MB together, against 2,907 MB.

Cause: the route had no memory charge and was not counted as a request in progress. No route charged its gzip decoder,
or the tree of its parsed JSON.

Fix: the route shares both limits. A decoder is charged 96 KiB, and each JSON symbol 256 bytes. One body's charge is
capped at `gateway.max_body_size`, since an idle gateway with small limits would otherwise refuse a valid body for ever.

Tests: `tests/http_api/body_memory.rs`; both fail on 0.3.0. Cost: a deletion can get a 429 from a gateway that is at
either limit.
