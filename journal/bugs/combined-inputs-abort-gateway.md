# With a full tokenizer cache, abusive inputs aborted a gateway at 1 GiB

Found by an independent tester (a model) of the core, with the script `audit-combined-inputs-abort-gateway.py`.

Symptom: ordinary texts fill the tokenizer cache. One tenant then repeats large chats, unfinished gzip bodies and unfinished uploads, beside 16,384 silent
connections. With `RLIMIT_DATA` at 1 GiB, the gateway aborted after 43 to 83 s: `memory allocation of 33554432 bytes failed`.

| Cause | Fix | Test |
| --- | --- | --- |
| The cache counted lengths, which the allocator rounds up by as much as a quarter. | It counts size classes. A further 128 MiB of cache now take 130 MiB. | `cache_size_bounds_the_allocations_of_the_cached_ids` |
| A parsed request kept up to 8 MiB of JSON beside its parsed copy, and was charged once. | Parsing frees the JSON. | `parsed_request_keeps_the_length_of_its_structure_but_not_a_copy` |
| Large buffers fragmented arenas that are never returned. With an empty cache, a peak of 358 MiB of live allocations took 643 MiB. | Undone; see below. | |
| Under the limit, arenas were committed 128 MiB at a time. | Arenas after the first are committed on demand. | Only the script |
| The limits together were too large even so. | `gateway.tokenizer_cache_size` is 128 MiB by default, not 256. | Only the script |

One run for each figure, with 8 HTTP threads on 8 cores that builds and other runs shared:

| Build | Cache, MiB | Largest buffer in an arena | Result | Peak `VmHWM` / `VmData`, MiB |
| --- | --- | --- | --- | --- |
| Release, before the fixes | 112 | Any | Aborts after 89 s | 909 / 999 |
| Release | 256 | Any | Aborts after 74 s | 983 / 1,023 |
| Release | 128 | Any | Survives 150 s | 860 / 902 |
| Release | 128 | 12 MiB | Survives 150 s | 827 / 874 |
| Development | 128 | Any | Survives 180 s | 974 / 1,018 |
| Development | 128 | 12 MiB | Survives 150 s, twice | 889 / 931 and 937 / 969 |
| Development | 128 | 6 MiB | Survives 140 s; 1,346 of the other tenant's 1,360 requests served | 847 / 919 |
| Development | 128 | 3 MiB | Survives 140 s | 802 / 865 |
| Release | 128 | 6 MiB | Survives 180 s, twice | 825 / 903 and 799 / 857 |
| Release | 128 | Any (chosen) | Survives 180 s, four times; in the last, 1,780 of the other tenant's 1,782 requests served | 848 / 895 in the last |

The first fix gave each buffer over 6 MiB its own mapping. A tester (a model) showed that the page faults made 903 of 1,920 refusals of 4.4 MB chats late,
against 9 of 1,280 before (`arena-large-chat-burst-refused-late.py`). Release builds gained little from it, so it was undone with its test, and 0 of 640 are late.

Two attempts showed no gain and were dropped: mimalloc's `remap_threshold` of 0, and
boxing the future of an HTTP/2 stream, which the builds of the table's last seven rows still had.

The margin is about 100 MiB, and is measured, not enforced: fragmentation and the state of streams and connections are charged to no limit in bytes. The copy that decoding
makes of a long string is still uncharged. For bodies over 4 MiB, the limit of two long steps bounds it.

Cost: the default cache holds under half as many ids.
