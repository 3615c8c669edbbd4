# Every local user could read stored conversations

**Found by.** An independent tester (a model), testing stored responses.

**Symptom.** In a directory that the operator had created, the files had mode 0644.

**Script.** `outages-and-leaks/responses-store-files-world-readable.py`. It exits 0, also with `--control`.

**Cause.** Only a root directory that the gateway created got mode 0700.

**Fix.** Files get 0600 and directories 0700. At its start a gateway gives that mode to the two directories that hold a
store of 0.5.0, or exits with the reason.

**Test.** `crates/gateway/src/storage/tests.rs`: `only_the_owner_can_access_the_objects_of_a_directory`.

**Cost.** Gateways that share a directory must run as one user.
