# The inputs of running responses filled the body memory

Found by the model that built stored responses, and listed as open in [its design](../stored-responses.md). It has no script.

A stored response kept its input until its end, so a gateway refused requests beyond about 800 open uploads of 240 KB.

**Cause.** The input is written together with the output.

**Fix.** A background response drops its input once that is in the store. While a quarter of the body memory is in use, so does any other
response with an input of 16 KiB or more. It reads the input back for its save, and removes the copy at any end.

**Test.** `tests/python/test_background_recovery.py`: `test_the_inputs_of_running_responses_may_exceed_the_body_memory`.

**Cost.** One more read for each background response, and up to four more store calls for another one under that load. If its gateway is
killed, the input stays in the store until the response would have expired. Instructions and tools stay in memory.
