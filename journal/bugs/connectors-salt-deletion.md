# A salt's deletion left the connectors' blocks

Found by an independent tester (a model) of the connectors. Script: `deletions/connectors-salt-deletion.py`.

`DELETE /v1/cache?cache_salt=case-7` answered 200, and the next request of that salt had 512 cached tokens. Lead L3,
that a running request stores blocks after a deletion, has the same cause.

**Cause.** A pool value belonged to its tenant alone, under the epoch at the time of the put. The salt was only hashed
into the keys.

**Fix.** A client asks a scheduler for a scope: the salt, its epoch and the log's position. Puts carry it, and a worker
refuses one that a later deletion covers. The salt is hashed into the first key, because a stored value has one owner.
That also changes every adapter's keys, so nothing that 0.3.0 stored under a wrong key can hit.

vLLM's connector opens the scope when its scheduler receives a request. LMCache's adapter reads the salt from the key; a
derived salt now ends with the hash of the request's own. SGLang passes no salt, so its pages have `UNKNOWN_SALT`, which
every deletion of the tenant covers. So do the puts of 0.3.0's clients. Values that 0.3.0 wrote to SSD have salt 0, like
unsalted blocks of requests; a worker recognizes them at recovery by their size, and gives them `UNKNOWN_SALT`. New
unsalted values have salt 4 to tell them apart.

Still open: LMCache and SGLang do not say which request a store belongs to. The adapters use the scope of the last
lookup of the key, or else of the salt (LMCache) or the prefix (SGLang). A running request can therefore still store
chunks that it never looked up, if no lookup preceded the deletion or another followed it. Also, 0.3.0's values of
exactly the model's block size, or that a 0.3.0 worker hands over, are not recognized (the latter until a restart); a
deletion of the tenant erases them.

**Rejected.** Covering all pool values by any salt's deletion erases other documents, against D1. An epoch without a
position is valid again once the record is dropped. A new field in the answer to `Locate` is impossible, because that is
a bare list.

**Test.** `deletion_of_a_salt_covers_its_pool_values_and_open_scopes` in `tests/http_api/retention.rs`,
`values_without_a_recorded_salt_are_covered_by_any_salt` in the store's tests, and the `test_a_deletion_*` tests in
`tests/engines`. `test_a_deletion_covers_a_running_request_beside_a_later_one` is expected to fail.

**Cost.** One more round trip to a scheduler for each request. A new query, a `ScopedPut` that old workers refuse, and new
fields in `Locate` and `Put`. The
adapters need nodes of 0.4.0, and start with an empty cache. Any salt's deletion erases all of a tenant's SGLang
pages.
