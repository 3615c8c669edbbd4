# A LoRA reload on one engine gave wrong answers on others

Found by an independent tester (a model) of the connectors. Script: `wrong-answers/connectors-lora-new-path.py`.

A request that was queued during a reload from a new path stored the new weights' blocks under the old path's keys.

**Cause.** vLLM runs a request on whatever it last loaded under the adapter's id, while the keys came from the request's
path.

**Fix.** `AdapterGuard` wraps vLLM's `WorkerLoRAManager._load_adapter` in each rank, and records the path, inode numbers
and change times that each id was loaded from. Each step names the files from which its requests' keys were derived. On
a mismatch the rank stops loading and saving blocks of that path, for good, because vLLM's own prefix cache may keep the
wrong blocks under it. Both connectors use the guard. It compares no clocks, so it also closes the second part of lead
L13: a renamed parent directory, or a file server's clock.

**Rejected.** The scheduler's connector alone cannot see a reload. Wrapping `add_lora` there would miss the loads that
follow an eviction.

**Test.** `tests/engines/test_vllm_reloads.py`: `test_a_queued_request_does_not_poison_the_old_path`.

**Cost.** The connectors depend on a private method of vLLM. Ranks on several machines with their own copies of an
adapter no longer cache its blocks.
