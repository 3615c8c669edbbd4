# The tokenizer and its cache

The problem: at most 2 ms of CPU for a 240 KB prompt, 70% of which share a prefix, with no download
by default and any Hugging Face tokenizer on request.

| Median for 240 KB, GPT-2, one core, one run | `tokenizers` 1.0.1, 4 KB pieces | `fastokens` 0.3.7 |
| --- | --- | --- |
| English and Markdown | 2.05 ms | 1.12 ms |
| Words of random letters | 14.3 ms | 6.8 ms |
| Random letters without spaces | 8.2 ms (15.7 ms whole) | 35.3 ms |
| Chinese | 5.5 ms | 5.3 ms |
| First call | 2.5 ms | 86 ms |

`tokenizers` was chosen although it is half as fast on English: it loads every model type, needs no
C library, starts no threads of its own and needs no warm-up. With a cache it meets the target on
prose. Neither would meet it on random letters.

The cache works on segments that end at the first word end after 8 KB. A probe at start-up checks
that segmenting does not change this tokenizer's ids; one that prepends a space fails it and gets
whole texts. Segments also bound the memory of a call, stop an oversized prompt early and let a
cancelled request stop. The first version cached ids by segment content. The present one caches by
the whole prefix and keeps the block keys too, which also skips SHA-256 (10% of the profile).
Keys include the tenant's namespace, so that response times reveal nothing across tenants.

Parallel tokenizing was not built. A million cold tokens take about 45 ms, so admission needs the
estimate anyway, and one such prompt would occupy every thread. Cached, they are admitted in 6-8 ms.

Output text comes from a table of escaped pieces. Tokens that hold part of a character wait for the
next whole one and go through the library, so text does not depend on chunk boundaries.

For Hub names, `hf-hub` 1.0 would add about 300 crates, so three GET requests replace it, at the
price of no local cache. Ids and text matched Python `tokenizers` 0.22 for SmolLM2 (with its chat
template), T5 and BERT on 150 KB of text.
