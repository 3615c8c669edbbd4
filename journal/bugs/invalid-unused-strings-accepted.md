# Bodies that are not JSON were accepted (L9, second half)

Found by an independent tester (a model), area: gateway.

Of 20,000 mutations of eight bodies, a gateway accepted 736 that Python's `json` rejects. Each had an invalid escape, a control character or invalid UTF-8 in a string of
512 bytes or more, under the key `text` inside an unknown field.

Cause: such strings are set aside, and were checked only if a used field restored them. Fix: the others are checked too.

The bodies that Python reads and the gateway rejects had a missing or invalid field, an unpaired surrogate, or a number such as `1e999` or a token id `-0`.
Each error names its cause, so these were left.

Test: `a_long_string_in_an_unknown_field_must_be_valid_json`, which fails without the check.
