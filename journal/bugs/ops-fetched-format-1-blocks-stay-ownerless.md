# Blocks of SSD format 1 stayed without an owner when another worker fetched them

**Found by.** An independent tester (a model), testing the operator's tools. Script: `ops-fetched-format-1-blocks-stay-ownerless.py`.

**Symptom.** 4+4 workers of 0.1.0 store 8 documents of 100 blocks. Upgrade, request each again, and delete an unrelated salt.
That erased over 600 copies, and 680 and 724 of 800 blocks hit after a restart.

**Cause.** Only an insertion revealed the owner of such a block. A holder that served a fetch did not learn it, and cannot derive it from the key.

**Fix.** `FetchRequest` carries the request's owner. A holder gives it to the ownerless blocks of the chain, and so does a request's
own worker. Blocks that a deletion already covers stay covered.

**Test.** `a_fetch_gives_a_holders_ownerless_blocks_to_the_requests_owner`.

**Cost.** One optional field in each fetch request, which release 0.3.0 skips and does not send. One more lookup of the chain while a store
has ownerless blocks. Not measured.
