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
