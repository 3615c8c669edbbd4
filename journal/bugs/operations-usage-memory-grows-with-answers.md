# `kvfleet usage` needed memory for every answer

**Found by** an independent tester (a model), area: operations.

**Symptom.** About 900 bytes for each answer, or 10 GB for an hour at 3,000 requests/s.

**Cause.** Any later record can replace an answer's, so all of them stayed in one map.

**Fix.** An external merge sort by tenant and answer, with runs of 32,768 records in one temporary file. The output and its
order are unchanged. A time window would not do, because files come in any order and a stream can be resumed days later.

**Tests.** `test_the_memory_of_usage_totals_does_not_grow_with_the_answers` and `the_answers_equal_those_of_a_merge_in_memory`.

**Cost.** A temporary file. For a million answers in 420 MB, one run each on a loaded host, the peak memory fell from 642 to 40 MiB
and the CPU time from 5.2 to 3.7 s, and the file had 149 MB.
