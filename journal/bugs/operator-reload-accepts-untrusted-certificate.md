# A reload accepted an untrusted node certificate

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** The reload counted as applied, and no new connection could open.

**Script.** `other-promises/operator-reload-accepts-untrusted-certificate.py`. It exits 0 unchanged, also with
`--control`.

**Cause.** Only the key was checked against the certificate.

**Fix.** A reload verifies `node.pem` under `ca.pem` as a server's and as a client's certificate, with its name and
validity period. At start, the first failed handshake already shows the mistake.

**Test.** `crates/transport/tests/reload.rs`: `a_reload_needs_a_node_certificate_that_its_own_authority_file_trusts`.
Fails with the fix removed.

**Cost.** A node with an expired certificate rejects every reload until the certificate is replaced.
