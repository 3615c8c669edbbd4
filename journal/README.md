# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. Entries describe
the code of their time, and [the manual](../docs/README.md) describes the present. Many end with the detailed rules and
constants of their mechanism at one commit. Single bugs are in [bugs/](bugs).

## Planning and admission

- [cost-model](cost-model.md): Separate thresholds fitted one workload and lost 80 of 256 random runs to a baseline. One calendar and one price for each resource replaced them.
- [admission](admission.md): Refusing only what would be late starves long prompts. Shedding must keep the queues short.
- [overload-recovery](overload-recovery.md): Prefill time that an overload leaves idle must be made up afterwards, and schedulers that divide the requests must divide the capacity.
- [flex-tier](flex-tier.md): Interactive plans ignore batch work, and workers make it yield. Resource shares of 3:1 give tokens of 4:1.
- [admission-credit](admission-credit.md): Only a refusal has to be quick, so a gateway may admit on credit while a plan is late.
- [load-view](load-view.md): A report is a thousand decisions old, so the planner replays its own bookings on top of it.
- [prefill-placement](prefill-placement.md): Due times that follow each job's length let short jobs go first, without size classes.
- [split-prefill](split-prefill.md): No queue order shortens the longest prompts' TTFT. Splitting does, and costs no capacity if it fades under load.
- [decode-forecast](decode-forecast.md): Booking memory that answers will probably free gains under a point.
- [shared-prefixes](shared-prefixes.md): Counting a shared prefix once in decode memory gives nearly all of the gain, and its price little.
- [prefill-curve](prefill-curve.md): Credit and a block's price follow a token's position. Eviction cannot yet.
- [scheduler-constants](scheduler-constants.md): How the constants are counted, and which were merged.
- [elastic-roles](elastic-roles.md): A forecast moves workers better than feedback, and a leaving decode worker should finish its answers.
- [baselines](baselines.md): With full caches, the Mooncake baseline collapses unless it writes each block to SSD only once.
- [random-losses](random-losses.md): What any policy could reach on random workloads, and where this one loses requests.

## The pool

- [state-machines-and-extents](state-machines-and-extents.md): An entry for each block is too slow and too large, so everything describes runs of blocks.
- [store-structure](store-structure.md): With one table of extents for both tiers, no pin or promotion splits an extent.
- [block-index](block-index.md): 246 million blocks fit in 10 bytes each, and serial cache misses decide a lookup's time.
- [block-acquisition](block-acquisition.md): Handoffs, remote hits, splits and replication are one mechanism.
- [home-placement](home-placement.md): Seeded rejection sampling spreads homes so evenly that feedback has nothing to gain.
- [priced-homes](priced-homes.md): On slow links, a document should stay on the workers that already have it.
- [shared-links](shared-links.md): The links between domains and zones are narrow. Plans must price them, and learn their rates.
- [demotion-headroom](demotion-headroom.md): Counting evictable copies as headroom gained the most. An adaptive headroom gained nothing.
- [several-drives](several-drives.md): One store stripes over the drives, and each directory has its own roster entry.
- [ssd-format](ssd-format.md): Fixed slots with checksummed records need no header, sync or compaction.
- [pool-order-bursts](pool-order-bursts.md): Copy orders grew with the square of a prompt's length. They are hints, so a full connection drops them.
- [cache-lifetimes](cache-lifetimes.md): Schedulers grant lifetimes from the reported room of the homes, and a prewarm ends with its prefill.
- [cache-policies](cache-policies.md): A tag in a block's key carries its retention policy along every path that copies it.
- [usage-and-traces](usage-and-traces.md): Gateways cannot agree on who bills a resumed answer, so records share an id; spans come from the gateway's messages.
- [wear-budget](wear-budget.md): Spending a day's SSD writes in its busiest hours gives 1.2 to 1.3 times the capacity of a flat cap.
- [learned-value](learned-value.md): SSD admission gives nearly all of the gain, and needs turn counts that outlast an eviction.
- [deletion](deletion.md): An epoch in the keys keeps later requests from naming a deleted block.
- [cluster-identity](cluster-identity.md): One stale address joined two clusters. The log's id and the list of schedulers tell them apart, and neither suffices alone.
- [deletion-log](deletion-log.md): Deletions cannot be rebuilt from the workers that happen to connect. They need a replicated log, but no leader.
- [roster](roster.md): File times cannot reveal a restored disk, so every start counts as possibly old.

## Faults and recovery

- [full-size-recovery](full-size-recovery.md): Where the time goes on 1,000 workers, in the steady state and after four events, beside the limits.
- [recovery-policy](recovery-policy.md): After a zone's loss prefill is the limit, and after a restart the SSDs are. New requests gain only what interrupted answers lose.
- [resumption-pacing](resumption-pacing.md): Interrupted answers polled the schedulers. Placements now earn their turns, and short prompts need a share of those.
- [noisy-hosts](noisy-hosts.md): A request with credit can wait out a scheduler's stall, and in a mild overload a late plan should not be a refusal.
- [request-state-machine](request-state-machine.md): One state machine gives each request one outcome, whichever node fails.
- [seeded-faults](seeded-faults.md): The check of recovery found more bugs than the checks of safety.
- [history-checks](history-checks.md): Bugs of the HTTP layer need checks on real processes, with clients that lose chunks and resume during a fault.
- [rate-limits](rate-limits.md): A replicated ledger lets each gateway refuse alone, and output needs a prediction that follows the answer.
- [recovery-backlog](recovery-backlog.md): Requests that lost their workers need a limited share of prefill, or new ones are refused long after a fault.
- [recovery-under-partitions](recovery-under-partitions.md): An admitted request should wait for a partition to heal instead of failing or joining a long queue.
- [resume-latency](resume-latency.md): A moved stream stalls for detection and for its prompt's blocks, not for decode memory.
- [playout-buffer](playout-buffer.md): Replanning cannot hide a short stall of a worker. A reserve of tokens at the gateway can.
- [relative-suspicion](relative-suspicion.md): When all workers are silent at once, moving their streams makes things worse.
- [recovery-probes](recovery-probes.md): A slow engine or link gets no work, so only a probe can show that it has recovered.
- [peer-health](peer-health.md): A worker can report on time over a bad link, and a fetch's rate alone does not show it.
- [worker-eligibility](worker-eligibility.md): Five copies of a worker's suspension disagreed, so there is one state.
- [scheduler-membership](scheduler-membership.md): Silence must be measured in the observer's own running time.
- [handover-failures](handover-failures.md): A departing worker must not wait a full timeout for each reply of a failed receiver.
- [live-changes](live-changes.md): A reload needs two phases, and must never turn authentication off.
- [traffic-rule-order](traffic-rule-order.md): Wall clocks ordered rules and bindings. A majority does now, and a request counts from its arrival in the kernel.
- [deployments](deployments.md): New weights needed a second cluster. With a version in each node's identity and in the keys, they share one.
- [rollouts](rollouts.md): A split by weight recomputed sessions at every other turn. The scheduler keeps each on the version that has its blocks.
- [served-models](served-models.md): A gateway pulls each tokenizer from a worker, and prepares a request for every version of its name.
- [weaker-promises](weaker-promises.md): Where the documents promised less than the requirements.

## Gateway

- [late-refusals](late-refusals.md): Refusals that waited for a 40 ms timer left too little slack for the kernel's scheduling.
- [gateway-overload](gateway-overload.md): A saturated gateway's own clock misses the time that a request waits in its socket.
- [gateway-pauses](gateway-pauses.md): A thread with idle time counts only the wait that its own work causes.
- [word-cache](word-cache.md): A cache for each tenant and salt wins back half of what one for each request cost.
- [request-cpu-time](request-cpu-time.md): A request's CPU time follows its messages, of which link scheduling added the most.
- [gateway-tenants](gateway-tenants.md): Tokenizing in steps, least served tenant first, keeps one tenant's prompts from refusing the others'.
- [gateway-withdrawal](gateway-withdrawal.md): A slow gateway should fail its health check, but only a third of them may at a time.
- [gateway-cpu-and-memory](gateway-cpu-and-memory.md): Nearly half of a gateway's time was the kernel's write of each chunk.
- [request-parsing](request-parsing.md): Escapes and token ids dominate parsing, and another JSON library does not help.
- [interface-costs](interface-costs.md): Loops over all tenants and a quadratic pool call stayed hidden until inputs were a thousand times larger.
- [resumed-streams](resumed-streams.md): A resumption looks up every choice before it attaches, and a lease names its request.
- [stream-leases](stream-leases.md): A decode worker keeps each answer, so that another gateway can attach to it.
- [background-recovery](background-recovery.md): Heartbeats and entries in the response store let any gateway restart a lost background response.
- [stored-responses](stored-responses.md): Conversations live in an object store, and an id carries what admission needs.
- [one-prompt](one-prompt.md): The adapters share one set of rules for turns, and messages are merged only after a template has rejected them.
- [api-adapters](api-adapters.md): Four APIs become one request and one event stream, and several choices are admitted as estimates.
- [tokenizer](tokenizer.md): A cache by prefix matters more than the tokenizer's speed.
- [chat-templates](chat-templates.md): 12 of 20 published templates differed from vLLM, so a test compares hundreds with a reference.

## Scheduler process

- [scheduler-driver](scheduler-driver.md): Waking threads cost more than the work.
- [restart-of-all-workers](restart-of-all-workers.md): Restarted workers hid their disks for 30 s, because the log's rounds waited behind reports.
- [decision-time](decision-time.md): A planner that sleeps runs cold, and overload made most decisions search twice.
- [scheduler-budget](scheduler-budget.md): The profile is flat, because all that is kept for each worker is a cache miss.
- [scheduler-cold-decisions](scheduler-cold-decisions.md): The slowest decisions had page faults, small pages, a held lock or a cold CPU.
- [scheduler-resync-pauses](scheduler-resync-pauses.md): The stalls of a resync were the allocator's collections, not a regression.
- [scheduler-saturation](scheduler-saturation.md): An overloaded scheduler kept planning requests that their gateways had abandoned.
- [scheduler-pipeline](scheduler-pipeline.md): One thread admitted 25,000 requests a second. With the planner on its own thread it is about 40,000.
- [huge-page-heap](huge-page-heap.md): What every decision reads is allocated first, so the whole heap needs huge pages.

## Workers and transport

- [worker-structure](worker-structure.md): The worker states an engine's input, and leaves chunking and batching to the engine.
- [worker-driver](worker-driver.md): A mutex around the state machine avoids a thread switch for each slice.
- [worker-timing](worker-timing.md): Emulated work must neither lose time to late timers nor catch up after a pause.
- [link-scheduling](link-scheduling.md): Where a link is slower than configured, the queue forms in the kernel. Workers must measure their rates.
- [bulk-transfer](bulk-transfer.md): On loopback, `vmsplice` beats the zero-copy socket calls and io_uring.
- [small-transfers](small-transfers.md): Their own threads alone did not make small requests fast beside bulk transfers.
- [fetch-connections](fetch-connections.md): One shared connection for each pair of workers, opened in advance, replaces eight handshakes a request. Between domains, few stay open.
- [control-network](control-network.md): Idle connections hold no buffer, and the kernel detects dead paths.
- [encryption](encryption.md): The cost of TLS was mostly copies, so a large block is encrypted once and sent as it is.
- [first-touch](first-touch.md): A page fault inside `recv` locks the whole address space, so block memory is made resident in advance.
- [full-size-blocks](full-size-blocks.md): What serving costs with real block sizes and certificates.
- [wire-format](wire-format.md): Named MessagePack costs about 1 us a message, and permits rolling upgrades.
- [removed-optimizations](removed-optimizations.md): A mechanism stays only if it alone gains 10% on the main job.

## Real engines

- [real-engines](real-engines.md): A valid checksum does not prove a right block: a step whose load failed computes wrong ones.
- [engine-patches](engine-patches.md): A patch that an engine no longer calls fails silently, so one registry lists each patch with its tested versions.
- [thinking-budget](thinking-budget.md): vLLM's state of a thinking budget depends on its batches, so the connector derives the forced token from the request's own tokens.
- [engine-keys](engine-keys.md): A fingerprint must cover every setting but the harmless ones, so that an omission costs only a miss.
- [engine-settings-and-parsers](engine-settings-and-parsers.md): The gateway silently skipped what vLLM's API server was configured to do.
- [vllm-prefill](vllm-prefill.md): Sending a prompt in chunks left the engine idle. It is sent once.
- [first-token-on-vllm](first-token-on-vllm.md): A first token's time depends on the prompt's tail and on a busy engine. The prediction is still about 21% off.
- [capacity-on-vllm](capacity-on-vllm.md): The pool beats a cache-aware router only when the engines' own caches are too small.
- [hybrid-attention](hybrid-attention.md): A block holds every layer, and a sliding window must not free what a save has yet to read.
- [gpu-copies](gpu-copies.md): Copies must leave the model's thread, and saves are skipped only while the pool fails.

## Workloads and measurement

- [workloads](workloads.md): Prompts are descriptions, so that millions of requests need no tokens.
- [random-workloads](random-workloads.md): Think times counted in requests let every load replay one sequence.
- [daily-workload](daily-workload.md): Returns take the place of uploads, so the request rate follows the curve.
- [whole-day](whole-day.md): With every feature on, the first seconds of a lost zone cost the most, and a baseline needs equal arrivals and its own split of roles.
- [client-retries](client-retries.md): Retries prolong an outage far beyond its end, unless they get only spare capacity.
- [load-generator](load-generator.md): Bodies are slices of one encoded corpus, and verification is the largest cost in user space.
- [simulator-speed](simulator-speed.md): One thread is bound by cache misses, so nodes run in parallel, with the same history.
- [simulated-topology](simulated-topology.md): One shard owns all shared links, so the history stays independent of the threads. Real processes are compared with it.
- [worker-cpu-in-simulation](worker-cpu-in-simulation.md): Simulation needs fewer events, not fewer instructions.
- [fleet-search](fleet-search.md): A search without a long warm-up answers with too small a fleet.
- [thousand-processes](thousand-processes.md): With 1,000 processes on a machine, CPU time follows wake-ups.
- [separate-machines](separate-machines.md): Fixed timeouts fail on a slow network, and returning workers draw every request.
- [soak](soak.md): Resident memory grew for five reasons while the live heap was flat.
- [first-complete-version](first-complete-version.md): The commands and figures against which later versions are timed.
- [cost-of-0.4.0-fixes](cost-of-0.4.0-fixes.md): What the fixes of 0.4.0 cost on the request path.
- [measurements](measurements.md): The builds and runs behind the documented figures, and the figures that were not repeated.

## Reviews, all by models

- [design-review-scheduler](design-review-scheduler.md): What looked like a handicap of the Mooncake baseline was its stronger variant, and public modules hid dead code.
- [design-review-gateway](design-review-gateway.md): A body that is slow to parse got a retryable 429 from an idle cluster, so it needs a size limit of its own.
- [design-review-store-worker](design-review-store-worker.md): Reading found no wrong answer or leak, but an untested livelock and duplicated code.
- [design-review-transport](design-review-transport.md): Any certificate of the authority counted as a node, and unauthenticated peers could take every file descriptor.
- [design-review-engine-boundary](design-review-engine-boundary.md): The worker's parts kept their import boundaries while the source grew by half.
- [design-review-sim-bench](design-review-sim-bench.md): The recovery check had been weakened twice, and invalid faults gave clean reports.
- [design-review-structure](design-review-structure.md): Most import cycles came from small shared types, and one length prediction divided 0 by 0.
- [tests-without-their-fixes](tests-without-their-fixes.md): Every test that was written after its fix fails without it.
- [adapter-tests-without-their-fixes](adapter-tests-without-their-fixes.md): Which tests of the LMCache and SGLang adapters fail without each fix.
