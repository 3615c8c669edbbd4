# The page's test of `over_fair_share` timed out by chance

**Found by** a developer (a model), in 2 of 22 runs on a loaded host.

**Cause.** The scenario sends an unfinished upload that fills the tenant's memory, and then prompts until one is refused. If a
prompt was charged first, the gateway refused the upload instead, and no prompt was ever refused. Forcing that order showed it.

**Fix.** The scenario waits until `kvfleet_gateway_body_bytes` has the upload. It then passed 70 of 70 runs. The product is unchanged.
