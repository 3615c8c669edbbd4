# Lifetimes and prewarms

## Problem

`prompt_cache_options.ttl` and `cache_control` were accepted and ignored, and `max_tokens: 0` got a 400. At rated load a document leaves the pool after 30 idle minutes.

## Design

These options were compared by reasoning, not by runs.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who grants? | The scheduler, from the homes' reported bytes and its own grants of the last seconds. The plan carries the grant. | Asking each home is exact, but adds a round trip to up to 25 workers. A ledger in the scheduler alone forgets the quotas at a restart. |
| What is a tenant's quota? | As much of a worker's share as the tenant leaves free | With a fixed share, a few tenants take everything. An equal share needs the number of tenants, and cannot be taken back. |
| How does a grant respect the wear budget? | Unwritten blocks wait in DRAM, where their bytes are limited too. The promise then holds at any write rate. | Reserving writes needs the budget's plan in the scheduler. |
| Which tokens? | The whole cached prompt, with the longest lifetime of the request | Locating each marker renders a chat once more for each. A lifetime is a minimum, so covering more is valid. |
| Is a renewal free? | Yes: workers report which blocks have a lifetime. Until 0.5.0, the scheduler remembered its grants, which [failed in three ways](bugs/core-reconnection-ends-free-renewals.md). | A tenant at its quota could otherwise keep no document. |
| How does a prewarm skip decode? | It has an ordinary plan for one token. The decode worker holds a reservation and fetches nothing, and the gateway ends the request with its prefill. | Discarding one token moves the whole prompt to a decode engine. A plan without a decode worker would be a second case in every booking. |

Orders with a lifetime are never dropped for a backlog. Standbys [repeat them](bugs/lifetime-ends-early.md). A lifetime is not saved on disk.

## Checks

The simulator's check that a granted prefix hits first failed for 4 requests in 200 s on 2+3 workers. With ten times the SSD read rate none fails, which fits
the planner's rule of computing blocks again if their read is too slow. So a lifetime promises that the blocks stay, and not that a plan reads them.

`benchmarks/lifetimes.py` ran once on 8+12 real workers at load 1.0, with a tenth of the caches, on six busy cores (79% good) and a volume that filled near the end.
Documents without a lifetime were gone after 240 s. At about that age the workers reported exactly the bytes of all 27 granted documents. But of the 18 that were read after 240 to 540 s, only 8 hit
at least 99%. Young documents of both kinds missed too, so plans probably computed again what the starved workers read slowly.

On eight idle cores, with a twentieth of the caches and 99.18% good, documents without a lifetime were gone after 90 s. All 33 with one hit in full, at ages of 30 to 330 s.

## Bugs

These were fixed before 0.5.0. Later ones are in `bugs/`.

**Homes gave up on a long prefill.** A copy's 30 s ran from its order, so 400,000 tokens at 10,000 a second left 96 of 779 granted blocks without a home. Requests without
a lifetime lost them too. The order now says how long the sources may compute.

**Free renewals bypassed the quota.** The scheduler remembered grants that a restart had ended, or that a cancelled request never began, and one tenant reached 76% of an SSD.
A remembered grant now belongs to one start of its holder, and renewals are free only while the reports are within the quota. A burst within one report interval can still
exceed it, by blocks that are already stored. Waiting for each holder's confirmation would close that, at the cost of a message for each stripe.

**Another question was no renewal.** Only the last two blocks were remembered, and a question of three hid the document. Now the last `pool.stripe_blocks` are.

**A recomputed copy ended a lifetime.** While a worker is unverified, new payloads replace its hidden copies. They now take over the lifetimes.
