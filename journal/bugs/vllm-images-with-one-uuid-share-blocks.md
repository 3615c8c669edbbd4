# Images with one `uuid` shared blocks across engines

**Found by** a model that compiled the known bugs from the documents. There is no script.

**Symptom.** On two servers with a small LLaVA model, a blue image hit the 256 tokens of a red one and got its answer. Their
`uuid` had the form of a hash, or the requests had `media_io_kwargs`.

**Cause.** The connector recognized a hash of the contents by its form.

**Fix.** The front end records the hashes that it has computed without any `uuid`, and tells the engine the offset of the first
other item. Renaming each `uuid` instead would have changed the keys of vLLM's encoder connectors.

**Test.** `test_images_with_one_uuid_share_no_blocks` in `tests/engines/test_vllm_front_end.py` fails on 0.5.0.

**Cost.** One `uuid` excludes all items of its request. Items that another server has rendered bypass the pool too.
