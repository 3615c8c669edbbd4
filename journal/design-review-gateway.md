# Design review: the gateway's HTTP, parsing and tokenizer code

By a model that did not write the code. It read the crate apart from `requests/` and most unit
tests, and `tests/http_api` apart from `http2.rs` and `security.rs`.

| Finding | Action |
| --- | --- |
| Bursts on new connections were refused late, and `http_load` overstated latency | Both fixed; see `gateway-overload.md` |
| 30 MB of whitespace or unknown fields took longer to parse than the admission window, and got a retryable 429 on an idle cluster | A body is limited to 8 MiB outside the prompt's ids and long strings: 413 in 14-22 ms |
| The docs and two tests allowed admission after 45 ms, but the window is 40 ms | Now 40 |
| The search for token ids skipped whitespace after `"prompt":` without a bound, and 30 MB there sometimes got 429 | It counts toward the 8 MiB as it arrives: 413 at once |
| The wrong method on a known path got 404 | 405 with `allow` |
| A congested CPU pool refused at the headers, so also requests that would not use it | Only text over 1 KiB is refused; see `gateway-overload.md` |

Left: a burst that starves the schedulers and workers of CPU gets some refusals as 503, not 429. The
gateway cannot tell a starved peer from a lost one, and clients retry both alike.
