# A magic key made the gateway parse a string as JSON

**Found by** an independent tester (a model), area: histories under faults. Script: `history-raw-value-key-bypasses-element-limit.py`.

**Symptom.** An object whose first key was `$serde_json::private::RawValue` was replaced by the JSON in its string. One body of 3.9 MB raised a
gateway's peak memory by 446 MiB, since the scanner counted one string. Release 0.5.0 has it too.

**Cause.** With its feature `raw_value`, `serde_json` gives that key a meaning in every `Value`. The load generator and `axum`'s feature `json` enabled
it for the whole binary.

**Fix.** Nothing enables the feature, so the key is an ordinary one. The admin routes have a JSON response type of their own.

**Test.** `no_key_makes_the_parser_read_a_string_as_json`, which also fails if a dependency enables the feature again.

**Cost.** None.
