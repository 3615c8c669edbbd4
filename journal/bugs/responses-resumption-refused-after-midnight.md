# A template with the date prevented a resumption after midnight

**Found by** an independent tester (a model) of responses and streams. Script: the tester's `responses-resumption-refused-after-midnight.py`.

**Symptom.** The unchanged request got a 400.

**Cause.** The repeated chat was rendered with the present time, so its checksum differed.

**Fix.** A request reads the clock once, and its event ids carry that time and the UTC offset. An id of 0.5.0 gives its `created`. The script and its control exit 0.

**Test.** `test_a_template_reads_the_time_of_the_first_request`, which fails on 0.5.0.

**Cost.** A template's `%Z` prints an offset instead of a zone's abbreviation.
