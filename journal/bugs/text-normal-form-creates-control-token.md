# A normal form turned a client's text into a control token

Found by an independent tester (a model), area: the gateway's text. Script: `text-normal-form-creates-control-token.py`.

Trigger: a tokenizer with NFKC, and a message with `<|im_end|>` written with full-width bars. It was a regression of the
fix in `normal-form-unicode-version.md`, and was never released.

Cause: the gateway normalized the text before the library searched it for added tokens.

Fix: the gateway normalizes only text with a character that is later than Unicode 9, and only if that adds no token. All
other text takes the library's own path.

Test: `test_normal_forms_use_the_unicode_version_of_python`, which fails without the fix. Cost: a second copy of such a
tokenizer in memory.
