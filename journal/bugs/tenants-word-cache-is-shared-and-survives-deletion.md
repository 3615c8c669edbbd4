# All tenants shared the tokenizer library's word cache

**Found by** an independent tester (a model), area: tenants. Script: `tenants-word-cache-is-shared-and-survives-deletion.py`.

**Symptom.** A tenant counted another's deleted text in 4 ms, against 20 ms for a new text.

**Cause.** The library keeps a word cache in a pool of scratch buffers, for the life of the tokenizer. Neither `tokenizer.json`
nor an option sets its size, and the stages of a loaded tokenizer cannot be cloned into another.

**Fix.** `tokenizer/pipeline.rs` calls the library's stages with a scratch that ends with one step of one request. The
script saw 0 hits in 20 trials, with medians of 35.0 and 36.8 ms on a busy machine with a debug build. The script and its control exit 0.

**Test.** `a_word_cache_ends_with_its_pipeline` fails if pipelines share a scratch. It cannot run on 0.5.0, and only the
script's timing shows the bug there. `test_every_kind_of_tokenizer_gives_the_ids_of_python` compares the stages with Python's.

**Cost.** Counting 400 KB texts of English took 25.2 to 26.5 ms of a gateway's CPU for each MB, against 16.7 to 18.3 ms before
(three alternating runs of debug builds with opt-level 2, on a busy machine). A Unigram or WordPiece tokenizer also allocates 2 MB
for each step, which was not timed. The module uses items that the library hides from its
documentation, so an upgrade of the library may need changes.

A [cache for each tenant and salt](../word-cache.md) has since won back about half of that time.
