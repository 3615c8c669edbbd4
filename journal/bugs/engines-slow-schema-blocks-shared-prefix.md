# A slow schema blocked the requests that shared its first block

**Found by** an independent tester (a model), in the area of engines. The script is
`outages-and-leaks/engines-slow-schema-blocks-shared-prefix.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** A plain chat got 504 on an idle engine while another chat's grammar compiled.

**Cause.** So that two readers do not each load a copy of their prefix, the worker held a request until an earlier one with a
common block had a token. A token also waits for a grammar.

**Fix.** The worker holds no request. The connector delays one only while another request is loading its first missing block. A
timeout in the worker would still have blocked plain requests. Exempting requests with a grammar would have let those load copies
for which no memory is booked.

**Tests.** `test_a_compiling_grammar_blocks_no_reader_of_its_prefix` in `tests/engines/test_vllm_batches.py`.
`test_more_readers_run_than_unshared_memory_holds` still passes. The worker's unit test asserted the delay, and now asserts its
absence.

**Cost.** A new worker beside the Python package of 0.5.0 lets simultaneous readers load their own copies, so upgrade the package
too.
