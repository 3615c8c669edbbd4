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

## Merging words in batches

The problem: words of random letters took 14 to 17 ms for 240 KB, 81% of it in the library's merge
loop. Each merge waits for the previous table lookup, and the end of each word is a mispredicted
branch. Real Chinese and Japanese took 10 ms and, worse, were never cached, since segments ended only
at spaces.

`byte_pair` keeps the library's normalizer, added tokens and word splitter. It looks up 256 words
without branching, cuts the others into pieces of up to 15 bytes where no merge can cross, and merges
all pieces in rounds. Words that cannot be cut go to the library, as do models that are not byte-level
BPE. It is fuzzed against the library with GPT-2 and SmolLM2, each also with `ignore_merges`, a
normalizer, missing bytes and no word splitting.

Time relative to the library on the same text in the same process (GPT-2, one core, medians of 3). The
host was busy, and absolute times varied twofold, so these are ratios. Each row includes those above.

| | The Rust book | Rust code | JSON | Chinese, Japanese | Random words |
| --- | --- | --- | --- | --- | --- |
| Batches, no cache | 1.2 | 1.4 | 2.0 | 0.63 | 0.35 |
| A cache of 2,048 pieces | 0.97 | 1.0 | 1.3 | 0.69 | 0.6 |
| One multiplication for each hash, lookups in two passes, results written in place (chosen) | 1.05 | 1.05 | 1.2 | 0.63 | 0.45 |
| 8,192 pieces, and one piece for each CJK character (dropped) | 1.1 | 1.05 | 1.25 | 0.61 | 0.46 |

The guess of 50 ns for a random word was wrong: it is about 100. Branch-free code pays in instructions,
and these shared cores retire few for each cycle. So the gain is twofold on the worst inputs (base64
too), and the price in this test is 5% on prose and code and 20% on JSON, where the library's larger word
cache wins. In a gateway the price was higher: a million tokens of prose took 55 ms against 40, in
processes that ran at the same time. So a segment takes the batch path only if the one before it had a
token for every two bytes, which holds for random words, base64 and CJK under GPT-2 (then 39 ms, beside
44 for the version before all this work). One long word without
any boundary, such as DNA, is unchanged at about 10 ms.

A first version cached vectors with spare capacity, which the cache did not count: 50 to 100 MB more.

Segments now also end before `,`, `"`, `，`, `。` and `、`, for each tokenizer whose word splitter
splits there. Only ASCII, kana, Han and Hangul may precede these: `char::is_alphanumeric` accepts marks
that GPT-2 joins to the punctuation after them.

`byte_pair` was later removed (last commit: 17eee01). It called parts of `tokenizers` outside the
stable API, which pinned one version, and it gained nothing on prose, code or JSON. Random words and CJK
under GPT-2 are again 1.6 to 2.2 times slower, by the table above.

## A full cache

Prefixes that were sent after other traffic had filled the cache were tokenized almost as slowly as
unshared text (5.2 against 5.7 ms). `quick_cache` gives new entries 3% of its capacity, about 30 documents, so
a document was gone before its first follow-up. They now get half.

## Detailed rules at 6cdf2c10

If parsing and tokenizing take over 20 ms, the request is admitted or refused on an estimate of its length, as if
nothing were cached. The estimate comes from samples over the whole text, and it does not count a prefix that another estimated
request of the tenant has booked or is computing. A text that is not sampled within those 20 ms counts as 4 bytes a token, and shares nothing.

A gateway does not start with a `CTC` decoder, or a `Strip` decoder whose `stop` is not 0.
