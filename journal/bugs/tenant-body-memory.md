# Tenants could take each other's body memory (L22)

An independent tester (a model) read three suspicions in the code.

1. Two tenants could hold 128 and 64 MiB, after which a third could send no body over 1 MiB. A tenant now exceeds
   `gateway.max_body_size` only while half of the memory stays free. That leaves two bodies of the largest size, and each tenant its reserved part.
   No rule can give 32 MiB of 256 to any number of tenants. Test: `two_tenants_leave_memory_for_the_largest_body_of_a_third`, which fails with the old rule.
2. `prompt_token_ids` was charged, but never checked. It is now predicted and checked after parsing, the last point at which a refusal
   is in time. The prediction is 4 bytes for each byte of text, so such a request holds five times its body until it is tokenized. Test:
   `the_prompt_ids_of_a_response_count_toward_the_share_of_memory`, which fails on 0.3.0.
3. A tenant's own limits gave `gateway_overload`, which counts toward withdrawal. The request and connection limits now give `over_fair_share`,
   and so does the tokenizer's backlog when the other tenants send only ids. Refusals for a lack of CPU time still count, whoever causes them:
   other tenants are then refused too, which is what withdrawal is for.

**Cost.** A tenant reaches its memory limit sooner, above all with `return_token_ids`.
