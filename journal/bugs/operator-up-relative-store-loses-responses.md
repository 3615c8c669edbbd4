# A gateway that was restarted with its `argv` opened another store

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** With a relative `gateway.response_store`, a gateway that was started from another directory served an empty
store.

**Script.** `lost-data/operator-up-relative-store-loses-responses.py`. It exits 0, also with `--control`.

**Cause.** `up` made only two of the four path settings absolute.

**Fix.** It also does so for `gateway.response_store` and `gateway.usage_log`.

**Test.** `src/cluster/state_directory.rs`: `the_directories_of_gateways_become_absolute`.

**Cost.** None.
