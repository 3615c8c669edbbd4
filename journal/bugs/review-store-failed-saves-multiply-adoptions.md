# A background response was adopted again each second while its save failed

Found by an independent tester (a model) of the change that repeats saves. Script: `review-store-failed-saves-multiply-adoptions`.

The store refused turns, but accepted claims. 40 responses added about 20 open requests a second, until the gateway refused others.

**Cause.** A worker offers a finished answer until it is stored. Each offer added a task, and tasks no longer end at a failed save.

**Fix.** A gateway ignores an offer if it has a task for the response. It also does if the answer is finished, and its holder is
connected to the worker and has a heartbeat. The same offers kept a gateway from failing a response whose events it could not store,
so that gateway now makes its claim before it waits.

**Test.** `tests/python/test_background_recovery.py`: `test_no_gateway_adopts_an_answer_that_a_running_one_cannot_save`.

**Cost.** Each adoption takes one more search of the workers. The finished answer of a paused gateway waits for the heartbeat's timeout.
