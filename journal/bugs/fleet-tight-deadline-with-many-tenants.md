# With many tenants, tight deadlines made an almost empty cluster refuse another tenant

Found by an independent tester (a model), area: fleet. Script: `fleet-tight-deadline-with-many-tenants.py`. It was a
regression that no release had.

**Symptom.** On 2+3 workers, nine tenants ran three answers of 2,000 + 5,000 tokens each, one of them with 72 s deadlines.
A tenth needed 37% of the decode memory, and 48 of its 200 requests got 429 `decode_overload`.

**Cause.** A tenant yielded to a tight deadline above an equal share among all tenants on the worker, however little they used.

**Fix.** The share is max-min. The tenants whose deadlines are at risk count together as one with unlimited demand.

**Test.** `light_tenants_do_not_shrink_the_share_that_a_tight_deadline_leaves`.

**Cost.** A tenant may take more of a worker before it yields, so another tenant's tight deadline has less protection. A plan that would delay such a
deadline takes one more pass over the worker's tenants. Neither was measured.
