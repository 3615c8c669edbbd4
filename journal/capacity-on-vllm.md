# Capacity of four vLLM engines on separate machines

The problem: the only comparison with a cache-aware router had run for 15 s at each rate, with all engines on one machine
(`real-engines.md`). Loopback hid the cost of moving blocks.

## Setup

Each of the groups A to D is four virtual machines with 8 AMD EPYC cores, of which an engine has 6. The systems ran one after
another on each group, and each group had its own seed. The model is SmolLM2-135M-Instruct in float32.
A prompt has about 2,600 tokens, or 120 MB of blocks. A good answer has its first token within 6 s, and 250 ms between tokens on
average. Each rate runs for 60 s, and rates are 19% apart. Each machine ran:

```sh
python benchmarks/engines/capacity.py SYSTEM --hosts H0 H1 H2 H3 --index I --certificates DIRECTORY --seed GROUP
```

The network was slow and uneven: one TCP connection moved 54 to 209 MB/s while all groups were tested at once. The groups ran
at the same time and may have slowed each other. kvfleet's traffic is encrypted, and that of the others is not.

## Results

Requests a second with 99% good. kvfleet is 7c45303, as a release build without LTO.

| System | Large corpus: A | B | C | D | Small corpus: A | B | C |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kvfleet, 2+2 | 2.83 | 2.83 | 2.83 | 3.36 | 2.38 | 2.38 | 3.36 |
| `sglang-router` | 0.30 | 0.50 | 0.25 | | 2.00 | 2.38 | 2.83 |
| The router and Mooncake's connector | 1.68 | 2.00 | 2.38 | 2.83 | 1.68 | 2.38 | 2.38 |
| The router and kvfleet's connector | 1.68 | 1.41 | 1.68 | 2.00 | | | |

The build of kvfleet on D, and of its connector's pool on A to C, lacked that day's changes to admission.

- **The router alone** fails mostly on the token interval, because a cold prefill stalls the engine's running answers. Its figures
  rest on 15 to 30 requests. Judged on first tokens only (`--allow-slow`), it reached 0.71 on D, where kvfleet has 4.7 times that.
- **With a cache that fits**, kvfleet is level with the router, or one step ahead.
- **kvfleet's connector is behind Mooncake's** on three groups of four, mostly through late first tokens. On loopback its loads are
  several times faster. The cause was not traced. Encryption and the placement of the stored copy are the candidates.

## Other runs of kvfleet on the large corpus

| Build | Result |
| --- | --- |
| Before the changes in `first-token-on-vllm.md` | D 3.36. C 4.00 at 40 s a rate. A 1.68 at 20 s a rate, as the first run on new machines. |
| Intermediate models of that entry | C 4.00 at 40 s a rate, D 3.36, and then A 2.83, B 4.00, D 2.00 |
| 1+3 engines, before those changes | On A it refused 2 of 60 requests at 2/s, so 2+2 was kept. |

Better predictions did not raise the capacity. Two limits showed in the decision records:

- A cold prompt needs about 2.5 s of prefill and 1.5 s of the link, so little queueing makes it late. Late answers widen the
  planner's margin to a quarter of the target, and it then refuses predictions of 4.5 s. Link estimates also fell to 40 MB/s at times.
- With the small corpus on B, about 95% of the requests of 30 s went to the one decode worker that held the documents, and waited 1 to 2 s
  for its memory. Fetching a document to the idle worker costs any one request more than that wait, and no background copy
  moved the documents there. This is not fixed.
