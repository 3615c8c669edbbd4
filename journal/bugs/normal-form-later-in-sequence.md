# A normal form that was not the first normalizer used later Unicode tables

**Found by** an independent tester (a model), area: gateway. It was a lead without a script.

**Symptom.** With BERT's normalizer, or a normal form after another normalizer, recent characters got other ids than in Python.

**Cause.** The [earlier fix](normal-form-unicode-version.md) ran before the library's pipeline, so it could replace only its first stage.

**Fix.** The gateway now calls each stage, and leaves characters later than Unicode 9 out of every normal form. A template's `repr`
escapes the characters that Python 3.12 does not know; no test covers that, and other Python versions differ for the newest characters.

**Test.** `test_normal_forms_use_the_unicode_version_of_python`, 7 of whose 15 cases fail on 0.5.0.

**Cost.** None. A gateway parses `tokenizer.json` once less, and needs one crate less.
