# The tokenizer's word cache

## Problem

Since [tenants stopped sharing it](bugs/tenants-word-cache-is-shared-and-survives-deletion.md), a word cache lasted for one step of 40 KiB. Figures are a gateway's
CPU time for a new text of 240 KB in release builds, from `http_load run --shared 0 --corpus FILE`, with this repository's documents as the corpus. That corpus
has only 1.6 MB, which favors a lasting cache. Each series is three alternating runs on a busy machine.

| Version | First series, ms | Second series, ms |
| --- | --- | --- |
| 0.5.0: one cache for all tenants | 5.6, 4.5, 4.6 | 4.4, 5.0, 4.3 |
| A cache for each step | 7.5, 6.8, 6.7 | 6.7, 6.5, 6.0 |
| A cache for each request, of 16,384 words (eaef8a4b) | 7.1, 6.5, 6.5 | |
| A cache for each namespace and scope, of 32,768 words (chosen) | | 5.4, 5.6, 5.2 |

Merging words was 1% of the profile in 0.5.0, and 22% with a cache for each step. I expected a request to repeat most of its rare words, but it
was still 18% with a cache for each request.

## Decision

A word cache now has the rules of the cached token ids: it serves one namespace and scope, a deletion that covers it ends it, and neither a request from before that
deletion nor a text with a cache breakpoint leaves a word in it. It does not know the age of its words, so every expiry scan ends it, a hundred times in `pool.max_idle_age`.
The tester's script and its control still exit 0.

A gateway keeps up to 16 for each tokenizer, of 1 to 3 MB each. Only a text of 32 KiB creates one, so that many tenants with short prompts do not allocate one for each request.

## What remains

New text still costs about 20% more than in 0.5.0. The library has a faster loop over all words of a text, but only the library can construct its argument, so we
make one call for each word. I did not measure that part by itself. A tenant with only short prompts, or one of more than 16 busy scopes, merges its words again.
