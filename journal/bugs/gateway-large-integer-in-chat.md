# Integers beyond 64 bits were rounded in prompts

Found by an independent tester (a model), area: gateway. Script: `wrong-answers/gateway-large-integer-in-chat.py`.

`25000000000000000001` in a tool call became `2.5e+19`. A schema for a real engine had the same fault (L11).

Cause: `serde_json` reads such a number as `f64`. It also reads `-0` as a float, and rejects the `NaN` and `Infinity`
that Python accepts in `arguments`.

Fix: such a literal is wrapped in an object with a random key before parsing (`parsing/numbers.rs`), and unwrapped for
the template and the engine. The feature `arbitrary_precision` was rejected, because it would change every crate's
flattened and untagged types. Beyond 128 bits an integer prints exactly, and arithmetic on it is an error.

Tests: `test_arbitrary_json_values_print_as_in_python` and
`real_engine_receives_the_digits_of_a_large_integer_in_a_schema`; both fail without the fix. Cost: one search of each
body's structure, and a second parse if it has such a number.
