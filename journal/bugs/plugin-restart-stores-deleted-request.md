# A restarted LMCache server stored the chunks of a deleted request

**Found by** an independent tester (a model) of the LMCache corrections. Script: the tester's `plugin-restart-stores-deleted-request.py`.

**Symptom.** With LMCache's own connector, `assume_fixed_weights` and `save_decode_cache`, a running request's salt was deleted and the LMCache server restarted.
An engine with another server then hit 512 tokens of that request.

**Cause.** `_get_initial_epoch` assumes that no request is older than the adapter, which is false for a rank that registers again.

**Fix, tests, limit and cost.** Those of [the old weights](plugin-restart-shares-old-weights.md): the model of such a rank bypasses the pool.
