# A gateway cached the token ids of a text that it tokenized during the deletion

**Found by** an independent tester (a model), in the area of deletions. Script: `deletions/deletion-tokenizer-cache-race.py`.

**How it showed.** After the 200, the text took a third to a half of its uncached CPU time.

**Cause.** A deletion scanned the cache once, and the covered request went on inserting segments. A gateway that had missed dropped records did not scan at all.

**Fix.** A request notes the number of deletions when it arrives, since it can be admitted before its chat is rendered. After each
insertion it removes the segment again if its scope was deleted since. A gap in the log, or a new log, empties the cache.
An epoch in the cache's key was not used, because the ids would stay in memory.

**Test.** `a_text_that_is_tokenized_during_its_deletion_is_not_cached` in `crates/gateway/src/tokenizer/deletion_history.rs`.

**Cost.** 128 KiB for each gateway, and two atomic loads for each new segment.
