# After a restart of all workers, more admitted answers got 504

- **Found by:** an independent tester (a model), on the speed changes. No release has it.
- **Symptom:** 1,200 answers with the default deadline ran on 4+6 workers, another tenant kept prefill busy, and all workers restarted. 59 to 212 of them got 504, against 3 to 66 on e4a76537 and 11 on 0.5.0.
- **Cause:** an answer near its deadline is exempt from the budget for 8 s after its first plan request. While gateways polled, that was 16 requests or more. With pacing it could be one, and the rest of the time passed in the gateway's queue.
  Sharing the budget among the schedulers was the first guess, but e4a76537 with one scheduler failed only 47 and 52.
- **Fix:** a gap between two plan requests uses at most 1 s of the exemption. None of the 1,200 then failed, in three runs, and about 410 new requests were refused, against 385 to 400.
- **Test:** `a_wait_at_the_gateway_does_not_use_up_the_exemption`.
- **Cost:** a large backlog of urgent answers can keep its exemption for longer than 8 s, though for no more plan requests than before.
