# Fields of other endpoints were accepted and ignored

**Found by** an independent tester (a model), area: clients. Script: `clients-other-endpoint-fields-ignored.py`.

**Symptom.** A chat with `text`, `output_format` or `prompt`, and a completion with `messages`, got a 200.

**Cause.** Each adapter had its own table of unsupported fields, and no table covered the typed fields.

**Fix.** All APIs share one table, and `find_unread_prompt_field` checks the typed fields. Tools, messages, items and blocks
have tables too. The script and its control exit 0.

**Test.** `test_a_field_without_an_effect_gets_a_400`, which fails on 0.5.0.

**Cost.** Such requests now get a 400.
