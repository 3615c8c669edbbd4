# A get overwrote the pointer in a scalar object buffer

Found by an independent tester (a model) of the pool clients. Script:
`crashes-and-hangs/pool-scalar-object-buffer-crashes-python.py`.

Python ended with SIGSEGV at the next access to the object.

**Cause.** A zero-dimensional view was cast to bytes before its format was checked.

**Fix.** The check reads the original view's format.

**Test.** `tests/engines/test_pool_client.py`: two more cases in `test_invalid_arguments_name_the_cause`.

**Cost.** One attribute read for each buffer.
