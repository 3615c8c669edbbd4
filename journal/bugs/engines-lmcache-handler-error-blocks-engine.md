# An exception in an LMCache server's transfer handler blocked the engine

**Found by** an independent tester (a model), area: real engines. Script: `engines-lmcache-handler-error-blocks-engine.py`.

**Symptom.** A forced `POST /cache/clear` during a store left the engine without progress while its `/health` passed. It exited after 300 s.

**Cause.** LMCache logs a handler's exception and sends no reply.

**Fix.** The patch that answers the transfers of unknown ranks also answers with a failure after an exception.

**Test.** `test_the_transfers_of_an_unknown_rank_or_a_failing_handler_get_replies`, which fails without the fix.

**Cost.** None.
