# The Python client's example failed with the addresses that its page prints

Found by an independent tester (a model), area: clients. Script: `tenant-python-example-rejects-addresses.py`.

**Symptom.** With three schedulers, the example in `docs/python.md` becomes `PoolClient(["A,B,C"])`, which raised `UnavailableError`.
An adapter retries that error, so with any malformed address it would start and never use the pool.

**Cause.** Only a bare string was split at commas, and nothing checked an address before its resolution.

**Fix.** Every element of a list is split too, and an entry that is not `HOST:PORT` raises a `ValueError` that quotes it.
Empty entries are skipped, because a trailing comma worked before.

**Cost.** A malformed entry beside valid ones was skipped, and is now an error. The Rust client still reports one as `Unavailable`.

**Tests.** `test_each_element_of_schedulers_may_be_comma_separated` and `test_a_malformed_address_is_a_value_error`. Both fail without the fix.
