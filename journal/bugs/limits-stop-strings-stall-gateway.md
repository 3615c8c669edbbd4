# Long stop strings held every HTTP thread

**Found by.** An independent tester (a model), testing the system's limits.

**Symptom.** 400 requests with 32 stop strings of 512 bytes made another tenant wait for over 10 s.

**Script.** `outages-and-leaks/limits-stop-strings-stall-gateway.py`. It exits 0, also with `--control`.

**Cause.** Each token searched the last 511 bytes once for each stop string.

**Fix.** An answer keeps the start of the text that could begin a stop string. New text can only advance it, so each
byte is passed once.

**Test.** `crates/gateway/src/answer/text.rs`: `only_the_held_text_is_searched_for_stop_strings` checks that index.
Tests assert no speed, so only the script shows the time.

**Cost.** None.
