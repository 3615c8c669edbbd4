# Text with recent combining marks got other ids than in Python

Seen in 2 of 3,579 texts by an independent tester (a model), area: gateway (the first half of L9). It has no script.

A comparison over the code points below U+1FC00, without the large ideographic blocks, found no difference for the
tokenizers of SmolLM2 and Granite, and 154 combining marks once NFC was added.

Cause: Python's `tokenizers` 0.23 normalizes with the tables of Unicode 9, and the Rust release 1.0 with current ones.

Fix: the gateway applies a leading normal form itself, with the crate that the Python release uses. A normal form later
in a sequence, as in BERT's normalizer, still uses the current tables. The test will show when the Python package
changes its tables.

Test: `test_normal_forms_use_the_unicode_version_of_python`, which fails on 0.3.0. Cost: one more parse of
`tokenizer.json` at start, and a copy of text that is not ASCII.
