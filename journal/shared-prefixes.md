# Shared prefixes in decode memory

## Problem

Every sequence was booked its whole context, although vLLM keeps one copy of a common prefix. Of 200 simultaneous readers of one
80,000-token document, a decode worker admitted 49, which needed 3% of its memory. A step still attends to each whole context, so
there are two limits: resident tokens against the memory, and attended tokens against the token interval target.

## Design

- `PrefixSet` keeps chains in lexicographic order, where the longest common prefix is with a neighbor. Both engines, the worker's
  admission and the planner use it. The planner has the chains from its plans, so reports add only one total, for a restarted scheduler.
- The planner has a second forecast only while a worker has sharing. It walks the set as a trie: an edge is resident unless none of its
  readers runs. A booking between rebuilds lets one reader stand for all, because a system prompt can have thousands.
- A reader's shared tokens are priced by the batch's share of the step limit, and its own tokens by the scarcer resource. The nth reader
  keeps the prefix for 1/n of a mean answer longer, and pays for that.
- A batch exceeds the memory's size only while the other workers have the step time for its shared tokens. Three workers then admit
  about 222 readers instead of 333, and all complete if one worker is killed.
- vLLM caches a block when its load ends, so simultaneous readers would each load a copy. The driver deferred a reader until an earlier
  one had a token ([now the connector delays it](bugs/engines-slow-schema-blocks-shared-prefix.md)). On the CPU build, 8 readers ran at once in memory for 3, without a preemption.
- Steps may take 96% of the target instead of 90%, which would admit only 102 of the burst. It now admits 111, all good, also on real processes.

Two designs were rejected without a run. Pricing a reader by the memory-time that it costs its neighbors gathers a hot prefix on a few
workers, which the step limit holds to a gain of 8%. Reserving only the excess over the memory's size leaves a failed worker's
readers waiting through steps that are now slower.

## Results

Simulator, 40+60, full-size caches, 300 ms report delay, 10% jitter, one run each. Good shares by load:

| Workload | Unshared | Shared | Capacity |
| --- | --- | --- | --- |
| `hot-prefix`, seed 1, 4 or 5 minutes after 10 or 20 | 99.90% at 1.05, 97.97% at 1.10 | 100% at 1.20, 99.00% at 1.25 | 1.07 to 1.25 |
| `parallel-questions`, seed 7301, 240 s after 100 | 99.59% at 1.10, 98.15% at 1.15 | 100% at 1.45, 99.36% at 1.55 | 1.12 to 1.55 |
| `rated`, seed 7301, 90 s after 180 | 99.55% at 1.12 | 99.99% at 1.12 | |

The unshared runs of `hot-prefix` and `rated` are of the build before this work, and `hot-prefix` ran before the corrections of the
section below. On 8+12 real processes, `parallel-questions` at 26 requests/s was 94.3% good unshared and 99.7% shared.

The parts, on 8+12 with seed 7301, as good shares:

| | `hot-prefix` at 1.25 | `parallel-questions` at 1.55 |
| --- | --- | --- |
| `kvfleet`, unshared | 89.05% | 85.64% |
| The engine's rule and the forecast | 98.03% | 98.78% |
| Also the marginal price | 98.40% | 99.33% |
| `mooncake`, unshared | 92.59% | 85.10% |
| `mooncake`, the engine's rule | 98.52% | 86.81% |

So the rule gives about 96% of the gain, and the price the rest. Placement had less to add than expected: the price of transfers
already gathers the questions about a document, and choosing the most free memory already mixes a hot prefix. `mooncake` gains as much on
`hot-prefix`, but not on parallel questions, whose document it computes several times. Its higher unshared share comes with fewer good
tokens (98.1% of the ceiling against 99.3%).

On 100 `random` seeds from 7301 to 7400, at load 0.9 for 40 s after 40, a mean of 98.37% was good before and 98.49% after.
Other changes of the planner lie between the two builds. Seed 7322 lost 3.5 points to refusals for prefill, and regains them with
`hardware.decode_prefix_sharing = false`. The cause is not known.

The margin for a failed worker's readers first applied to every tenant. A tenant with one hot document then held the pool at that limit, where
step time is still free, so no share was enforced: on 2+3 real workers, 33 of 128 requests of a tenant with 2% of the demand were refused. Now only a tenant over its
share of the worker is refused for it, and none of the 128 are.

Repeated at e1eaf0d7 against 0.4.0, one run each, with `--prefill 40 --report-delay 300ms --jitter 10% --warm-up 10m --duration 4m` unless a row differs:

| Workload | 0.4.0 | e1eaf0d7 |
| --- | --- | --- |
| `rated`, seed 48402, load 1.15 | 99.37% good | 99.41% |
| `hot-prefix`, seed 48401, hot for half of the scored time | 99.88% at 1.05, 99.60% at 1.10 | 97.00% at 1.25 |
| `hot-prefix`, seed 48404, `--warm-up 4m --duration 2m --hot-start 0s --hot-end 6m` | Not run | 99.30% at 1.25 |
| `rated` with `hardware.prefill_context_tokens=47000`, seed 48403, load 0.55, which is 95.4% of its ceiling | Not run | 99.31% |
| `--workload random --load 0.9 --warm-up 40s --duration 40s --sweep-seeds 48500..48600`, without the other flags | A mean of 97.36% | 97.56% |

With the default hot time, the decode ceiling is load 1.20, so a gain of 10% over 0.4.0 is beyond it. The gain on `random` is all from seed 48525.
Without that, the mean is 0.02 points lower, and the worst seed loses 1.5.

## Tests whose outcome follows the history

Early in a run, many follow-ups overlap their parents, so sharing changed the history of most simulator tests. Several then failed that also
fail without sharing on other seeds or latencies.

- In a sudden overload with stalling schedulers, 0.45% of the admitted requests were late (8 seeds). Reserving the longest wait for a step,
  instead of the mean, gave 0.35%. Also lending 75% of a request's spare time instead of 85% gave 0.26%, but refused a prompt that
  fits, so it is 80%. Splitting late credited prompts changed nothing.
- After the loss of a zone, a resumed prompt of 200,000 tokens was deferred for 44 s, because shorter ones kept the queues too long for
  its budget. The budget's extension now depends on the unsplit compute time.
- Seed 8118821 fails in 1 of 24 histories with sharing and 2 without. Deferring resumed requests while decode memory is short changed
  nothing. Seed 1 fails in 3 of 16 with sharing and 4 without.
