# A gateway's copy of large deltas was not charged

**Found by** a developer (a model), from the code.

**Symptom.** One tenant's long streams with log probabilities could take any amount of a gateway's memory.

**Cause.** A gateway keeps an answer's deltas for the lease of a later attempt, and counted them nowhere.

**Fix.** They count in steps of 256 KiB. While one of several tenants has more than `gateway.body_memory_limit`, its new requests that an engine formats get
`over_fair_share`. Charging the memory of bodies instead would let one tenant's admitted answers refuse the others.

**Test.** `large_deltas_refuse_only_their_own_tenant_until_their_answers_end`. No real engine was run.

**Cost.** Those refusals. Admitted answers still grow beyond the limit, bounded by the decode memory: dropping their deltas would end their resumption.
