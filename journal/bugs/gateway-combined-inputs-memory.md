# All abusive inputs at once took a gateway close to 1 GiB

Found by a model that combined the inputs of the `security/gateway-*` scripts.

Trigger: one tenant repeats nested tool arguments, chats of 14,000 messages, and chats of 170,000, 1.3 million and 10.5 million U+FDD0, on 21
connections. It also starts 24,576 unfinished gzip bodies and 20,480 unfinished uploads, beside 10,000 silent connections. Another tenant sends ten texts a
second. The clients and all nodes share 3 cores. The figures are the peak resident size, without an enforced limit.

Cause: marking triples such a text, and rendering copies it, before its length is checked. The largest chat alone took a gateway to 354 MB.

Fix: a chat may have 1,048,576 control tokens, as many as the default context has tokens. A rendered text is charged if it exceeds its body.

| One run of 45 s each, 8 HTTP threads | Peak | The other tenant's requests served |
| --- | --- | --- |
| Without the limit on control tokens | 995 MB | 271 of 292 |
| With it | 622 MB | 273 of 300 |
| With it and the quadratic template | 522 MB | 337 of 350 |

The others got a 429, for a lack of CPU time or of prefill capacity, and none failed. The token cache was not filled, and can add 256 MiB.

A further run of 45 s, with the shares of `body-reading-without-share.md`, had `RLIMIT_DATA` at 1 GiB, which the kernel enforces on each process's
writable private mappings. Unlike a cgroup, it counts neither socket buffers nor the binary's pages. The gateway had 8 HTTP threads and otherwise the defaults, and
shared 2 cores with the clients and five nodes. It survived with a peak resident size (`VmHWM`) of 593 MiB and a final `VmData` of 550 MiB.
The other tenant had 260 of 283 requests served. The rest got 429 (14 `gateway_overload`, 4 `prefill_overload`) or 503 (5).

That run kept no metrics, so it was repeated four times, three of them on one core. One had two such 503s (`unavailable`). Its only scheduler suspended no worker and
made no decision of `unavailable`, but 23 plan requests expired in its queue, and the gateway admitted 51 requests on credit. So plans were late, and twice there
was no credit: the documented refusal for a stalled scheduler. In a further run under this load without the uploads, pauses of 0.8 s gave the same 503 in two of four
pauses of the scheduler, one of four of the prefill workers and none of four of the gateway. Nothing was changed.

With the since reverted estimate of `slow-body-refused-late.md`, all inputs ran for 45 s again, on 2 cores of a busy machine. The gateway survived both runs. The other tenant's
remaining requests all got 429.

| `RLIMIT_DATA` | Peak resident size | The other tenant's requests served |
| --- | --- | --- |
| 1 GiB | 496 MiB | 226 of 266 |
| None | 475 MiB | 241 of 285 |

Cost: a chat with more control tokens gets a 400.

Test: `the_control_tokens_of_all_messages_together_are_limited`.
