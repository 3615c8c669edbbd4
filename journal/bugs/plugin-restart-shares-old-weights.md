# A restarted LMCache server shared an engine's blocks under the digest of newer files

**Found by** an independent tester (a model) of the LMCache corrections. Script: the tester's `plugin-restart-shares-old-weights.py`.

**Symptom.** With LMCache's own connector and `assume_fixed_weights`, a model's files were replaced under a running engine, and its LMCache server restarted.
An engine with the new files and another server then hit 512 tokens and answered 3 of 3 prompts wrongly.

**Cause.** The server hashes the files at the first registration, and assumed that the engine had just loaded them. A rank that registers again may be of any age.
Since a777df4 ranks do so after every restart, and before it only after an outage that they had noticed.

**Fix.** A new rank registers before its first ping, and a rank registers again only after a ping. `RestartGuard` so recognizes a rank that is older than the server, with nothing
from the engine, and that model's keys bypass the pool. The bypass covers the whole model, because keys name no engine and the server's engines share its L1 tier.
It ends, and the L1 tier is emptied, when a new rank registers while the model has no other. `KvfleetLMCacheConnector` is exempt, as is a rank that the same server had timed out.

**Rejected.** Refusing the registration: the old engine's lookups would still hit beside a new engine, and its failed loads would fail requests.
A private digest: a deleted request would still write to the pool.

**Limit.** By reading, a rank counts as new if a server exits between its reply to the rank's ping and the registration that follows at once, and the next server receives that registration.
`namespace` must identify the weights in any case.

**Tests.** In `tests/engines/test_lmcache_restarts.py`: `test_the_model_of_an_engine_older_than_its_server_bypasses_the_pool` and the two after it. GPUs were not run.

**Cost.** After a restart of the server alone, engines with LMCache's own connector have only its L1 tier until they restart.
