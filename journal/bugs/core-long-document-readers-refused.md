# Only the first simultaneous reader of a long document was admitted

Found by an independent tester (a model) of the core.

**Symptom.** On 2+3 workers, four requests for one new document of 900,000 tokens were sent 100 ms apart. Three got 429
`prefill_overload`.

**Cause.** `Budget::compute` took blocks in flight as free, while the predicted first token included the wait for them.

**Fix.** That wait counts as unavoidable, up to the time of computing the blocks again. Such a request adds no prefill
work, so the rule that keeps extended budgets out of long queues does not apply to it.

**Test.** `simultaneous_readers_of_a_long_document_share_its_computation`.

**Cost.** None measured.

The tester's script is `core-long-document-readers-refused.py`.
