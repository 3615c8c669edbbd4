# An SGLang server's keys never covered the model's files

Found by an independent tester (a model) of the engines' adapters. The script is `finds/weights-sglang-never-hashes-model-files.py`.

**Symptom.** A checkpoint's experts were replaced between the starts of two servers, and the second found all pages of the first.

**Cause.** The back end took `model_name` for a path. A server passes its served name with the cache's format appended.

**Fix.** The path comes from the model runner.

**Test.** `test_keys_cover_the_loaded_model` in `tests/engines/test_sglang_server.py`.

**Cost.** Each rank reads the model's files at each attachment.
