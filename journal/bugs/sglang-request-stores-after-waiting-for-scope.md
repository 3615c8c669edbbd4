# An SGLang request that waited for its scope during a deletion stored its pages

A lead of an independent tester (a model) of the connectors, reproduced with a real pool. It has no script.

**Symptom.** A salt is deleted while its request waits in `EpochQueue`, for up to 4 s. The request's pages then reach the pool.

**Cause.** A store's start time was the creation of SGLang's request object, which follows that wait.

**Fix.** The receiving rank sends the arrival time in `custom_params`, and each rank removes it as it creates the request.

**Test.** `test_a_deletion_covers_a_request_that_waits_for_its_scope` in `tests/engines/test_sglang_server.py`.

**Cost.** Each request's sampling parameters are copied once. A rank whose wall clock is behind the receiving rank's undercounts the wait by that much.
