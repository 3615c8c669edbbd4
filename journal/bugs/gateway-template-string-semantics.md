# Templates printed and trimmed some characters unlike Python

Found by an independent tester (a model), area: gateway. Script: `wrong-answers/gateway-template-string-semantics.py`.

`repr` left U+00A0 and U+200D unescaped, and `trim` kept U+001C to U+001F.

Cause: MiniJinja uses Rust's character classes. `split`, `splitlines` and `isspace` differed in the same way.

Fix: every conversion of a value to text goes through `chat/python_repr.rs`, and the whitespace methods use Python's
classes. Floats therefore no longer need to be objects that print themselves, and have arithmetic again (K9). Python
escapes the characters that its own Unicode version lacks; the gateway uses the version of the `regex` crate.

Test: `test_arbitrary_json_values_print_as_in_python`, with 18 expressions on 154 values, fails on 0.3.0. Cost: `+`, `~`
and the text filters each pass through one more call.
