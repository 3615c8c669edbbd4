# An overload that gateways divide among the schedulers has no fair shares

- **Found by:** the developers, in a run on 1,000 workers.
- **Symptom:** after late replies had spread the gateways over three schedulers, almost nothing was shed. Queues stayed at their limit, and a tenant within its share was refused like any other.
- **Cause:** each scheduler compared only the demand that it saw with the whole fleet's capacity.
- **Fix:** it counts the others' shared plans, and takes its share of the new requests as its share of the capacity. [The entry on overload](../overload-recovery.md#an-overload-that-is-divided-among-the-schedulers) has the figures.
- **Test:** `schedulers_that_divide_the_requests_shed_like_one`, which fails without the fix.
- **Cost:** none measured. With one planning scheduler the share is 1.
