# A byte-order mark dropped an authority from `ca.pem`

**Found by.** An independent tester (a model), as a lead.

**Symptom.** With a byte-order mark before the first of two authorities, nodes started but could not connect.

**Cause.** The PEM parser skips a marker that does not start its line.

**Fix.** Byte-order marks are removed, and so is the other cause of that: sections that were appended without a newline
are separated.

**Test.** `crates/transport/tests/reload.rs`: `a_byte_order_mark_or_a_missing_newline_drops_no_authority`. Fails with
the fix removed.

**Cost.** None.
