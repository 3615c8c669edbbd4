# Running clients failed after a certificate rotation

**Found by.** An independent tester (a model), testing the operator's tools. Script: `ops-rotation-disconnects-pool-clients.py`.

**Symptom.** Follow the three steps of "Rotation" while a `PoolClient` exists. Every call on a new connection, as after 60 s
without a call, raised `RejectedError` (BadSignature).

**Cause.** The client read `ca.pem` once. So did the completion client, and with it `bench`. The adapters use the pool client.

**Fix.** Both clients use `AuthorityFileVerifier`, which reads the file for each verification and passes the work to rustls's
verifier. A missing or invalid file leaves the last valid content in force. Reading only after a failure would keep trusting an
authority that step 3 has removed. The completion client now also accepts a certificate that was appended without a newline.

**Tests.** `a_pool_client_trusts_the_last_valid_content_of_its_authority_file`, and the end of `tls_trusts_only_the_ca_file`.

**Cost.** One blocking read and parse of the file in each full handshake. Not measured.
