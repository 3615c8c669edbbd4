# Sharing a gateway's CPU and memory

The problem: the CPU pool was one queue that refused once its first job had waited 10 ms, because a
request had an estimate only after its job started. So an idle gateway refused bursts, and one tenant's
long prompts got the others refused.

Now the HTTP thread parses the options, so a queued request can be admitted on its estimate. Jobs advance
in steps of 40 KB, and the tenant that has used the least time goes next. A tenant is refused when its own
backlog, at its measured speed, would take a quarter of the TTFT target. Only one segment above 1 MiB is
tokenized at a time, since each takes about 25 times its size.

Real processes; the new binary is a debug build at `opt-level = 2`.

| | 17eee01 | New |
| --- | --- | --- |
| 24 simultaneous new documents of 230 KB, 8+12 on 4 cores: refused, in 9 alternating bursts | 69 of 216 | 1 of 216 |
| The same with admission credit and the new planner, 15 bursts, not alternating | | 0 of 360 |
| Beside three 8 MB prompts of `a` a second: another tenant's 60 KB texts refused, 5 cores, one run | 15 of 72 | 0 of 72 |
| The same on 1 core | 18 of 72 | 0 of 72 |
| The gateway's peak memory in those two runs | 821 and 441 MB | 135 and 82 MB |
| Median time to answer the 8 MB prompt, 5 cores | 759 ms | 51 ms |

The cause of the one refusal (`gateway_overload`) was not traced.

## Rejecting a long word without tokenizing it

| Option | Result |
| --- | --- |
| Bytes over the longest token's length | Useless: GPT-2 has a token of 128 bytes |
| Tokenize samples and extrapolate | Not built: it could reject a valid prompt |
| Tokenize in slices until the limit | Not built: it costs as much as the longest valid prompt |
| The fewest tokens that cover the text, given the longest token for each 4-byte prefix (chosen) | Never too high, exact for `a`, one lookup for each byte |

The bound counts only ASCII, and only for tokenizers that keep such text unchanged. Other long words are
tokenized, one at a time.

## Detailed rules at 6cdf2c10

The shares follow a reload of the API keys. An added tenant gets its reserved part at once, even if that exceeds a limit by up to an
eighth, and a removed tenant's connections close after their next request.

| Resource | Limit | One of several tenants may take |
| --- | --- | --- |
| Requests in progress | `gateway.max_connections`, 16,384 | Three times what stays free, so at most 3/4. The last eighth is reserved, in equal parts for all tenants. |
| Connections, each counted for the tenant of its first completion or cache request | `gateway.max_connections` | The same |
| Memory for bodies, with their gzip decoders, parsed JSON, rendered chats and `prompt_token_ids` | `gateway.body_memory_limit`, 256 MiB. A request that holds over 1 MiB cannot take the last quarter. | `gateway.max_body_size`, and more while half stays free. The last eighth is reserved as above. |
| Time of the tokenizer's threads | A predicted wait of a quarter of `requests.first_token_target` | An equal share. Beyond it, a tenant can still send token ids, and texts of up to 1 KiB. |

These are bounded without a refusal:

| Resource | Limit | Beyond it |
| --- | --- | --- |
| Connections that are counted for no tenant: new ones, those without an API key, and those that wait for their 429 | 4,096, plus what tenants leave of `gateway.max_connections` | The oldest is closed. |
| HTTP/2 streams that were not admitted, and whose client still uploads or has not read the response | 16,384 | The stream is reset. |
| Long steps: rendering a body over 4 MiB or a slow template, and tokenizing a word over 1 MiB | Two at a time, and one for each tenant | The step waits. |
| Time of an HTTP thread for reading, decompressing and preparing bodies | An eighth for each of several tenants | The tenant's uploads take turns, and the tokenizer's threads prepare its texts over 4 KiB. |
| Input of an HTTP/2 connection that waits for such a turn, or for decompression | 256 KiB | The connection's further input stays in the socket, also that of other tenants behind the same proxy. |

A gateway that is short of CPU refuses requests without parsing them, unless the burst is short and the fleet has spare
capacity. While a tenant is beyond its eighth of the thread, the tenants within theirs are refused only after a wait of 25 ms.
The gateway must still read the refused bodies, and refusals become late once it cannot. A gateway keeps freed memory for
reuse, so its resident size stays at its peak. With the defaults and a full tokenizer cache, one of several
tenants that exhausts all its shares takes a gateway to about 900 MiB.

| The client | Result |
| --- | --- |
| Uploads so slowly that it falls behind 16 KiB/s by this time | 408 |
| Sends no headers on a new connection, or stops reading (on Linux), for this long | The connection is closed. Headers that start late get at least a quarter of this time |
| Keeps an HTTP/2 stream's flow-control window closed for this long, plus the time to read the stream's largest chunk at 16 KiB/s | The stream is reset. The timer starts once at most 4 KiB of output is waiting, and whatever else the client reads on the connection extends it. |
