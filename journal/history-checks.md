# Checks of resumed streams and stored responses

## Problem

Independent testers found dozens of bugs in 0.5.0 that the project's checks passed. Most were in the HTTP layer, which the simulator does not run. `chaos` had only plain
completions, and the history check in CI had 10 s of chats and background responses under kills and pauses of gateways.

## A mixed history

`benchmarks/streams/stream_faults.py --workload mixed` runs in CI for about 50 s, as `test_a_mixed_history_under_faults_has_no_violation`. It has about 350 requests and
seven faults, and asserts no speed: a request may fail, and a read may time out, but no reply may contradict another.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The expected answer | A plain chat with another salt on the healed cluster, for every request. A stored follow-up is thereby checked without the store. | A second implementation of the model and the tokenizer. `bench` already checks plain answers against one. |
| Partitions | Proxies in front of the workers. The gateway still reaches the store and the scheduler. | `nft` needs root, and changes the host's rules. It remains as `partition`. |
| Store faults | A limit on the size of the gateways' files, at three sizes, so that either all writes fail or only some steps of a save. | SeaweedFS can take 20 s for its second write. A detached directory has [a known issue](../README.md#known-issues), which would fail the test by chance. |
| Missing bills | Not reported, because a kill during a store fault can lose a record. A wrong or second bill is reported. | |

| Build | Runs | Result |
| --- | --- | --- |
| 0.5.0 | 3 | Each has responses that exist after a 404, new prompts that count as cached, and a running usage that decreases. An earlier run also had responses with two outcomes. |
| 0.6.0, at a load average of 60 to 90 on 32 cores | 15 with the test's seed | No violation. Earlier forms of the clients passed 21 runs on 13 seeds, one of them on 2 cores. |

Its first run found [one bug](bugs/resumed-choices-running-usage-decreases.md). It does not cover S3, TLS, rollouts, sampling or deadlines, and did not find the late tokens below.

## Late tokens in `chaos`

[That bug](bugs/history-regeneration-accepts-stale-tokens.md) is in the allocation of request ids by the HTTP layer. In the simulator its clients allocate the ids, so a fault
seed could detect only a planted copy of it. `chaos --resuming-clients` checks the real code. It is off by default, so a seed of `chaos` keeps its load.

The runs below had the fix reverted: the choices attach before all are looked up, and a regeneration reuses their ids. Each round pauses one decode worker, and delays
another's messages by about 280 ms.

| Clients | Runs that found a wrong token |
| --- | --- |
| They read for up to 300 ms, and resume at random times | 0 of 2 |
| They read for 150 ms, and resume just after a fault's start | 0 of 8 |
| They read only the first chunk; several clients, and mostly 3 or 4 prefill workers | 2 of 8 |
| The same with one client and one prefill worker (chosen) | 6 of 6 |

The wrong guess was that the timing mattered most. The gateway compares a regenerated choice with the tokens that its client has, so only a choice of which the client has
none shows the bug. A lone client on one prefill worker then gets its first token inside the delay. With the fix, `no_resumed_choice_takes_a_late_token_of_an_earlier_attempt`
passed 15 of 15 runs. Reverting either half of the fix alone showed nothing in one run each.
