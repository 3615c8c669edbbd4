# The client's resume stored a deleted document again

**Found by** an independent tester (a model), in the area of deletions. Script: `deletions/deletion-client-resume-stores-again.py`.

**How it showed.** A tenant was deleted with a 200 during a stream, the gateway crashed, and the prompt was on disk again.

**Cause.** The next gateway took the continuation for a new request.

**Fix.** A 200 has `x-cache-epoch`, a token that changes with each deletion of the scope and never returns. The client sends it
back, and a gateway with another token gives the request a random epoch. An attempt that is lost before its response has no
token, so the client sends `x-resumed-after-ms`. Such a request counts as covered if the log retains any deletion of its
scope, or may have dropped one since. Treating all of them as covered was not built, because each would recompute its prompt.

**Tests.** `tests/http_api/resumption.rs`, `a_resumed_request_is_private_only_if_a_deletion_may_cover_it` in the gateway, and
`a_resumed_attempt_returns_the_first_gateways_epoch` and `an_attempt_without_a_response_is_resumed_with_its_age` in the client.

**Cost.** Two headers. A resume recomputes its prompt needlessly if it is salted and the log has dropped a record since the first
attempt, or if it has no token and its scope was deleted within `pool.max_idle_age`. A client that sends neither header makes a new request, as before.
