# A deletion missed SGLang's sessions and queued requests

**Found by** a model that compiled the known bugs from the documents. There is no script.

**Symptoms.** A request that waited for a paused scheduler during a deletion stored its pages afterwards. The second turn of a
streaming session crashed the scheduler, even without a deletion.

**Causes.** The back end dated a request by its arrival at the scheduler. SGLang's prefetch passes a session's placeholder node to
its tree. A session also lends its pages to a turn with any salt.

**Fix.** The plugin now also runs in the API server, which sends [each request's
arrival](adapters-fast-clock-stores-after-deletion.md). No prefetch starts at a session's node, and a session releases its pages
when its salt changes.

**Tests.** `test_a_deletion_covers_a_request_that_only_the_api_server_has` and `test_a_deletion_covers_a_streaming_session` in
`tests/engines/test_sglang_end_to_end.py` fail on 0.5.0.

**Limit.** A server that attaches the back end after its start has no patch in its API server. The expected failure is in
`tests/engines/test_sglang_late_attachment.py`.

**Cost.** Three more patches of SGLang.
