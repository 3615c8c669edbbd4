# Keys of real engines' blocks

The problem: a review found ways in which the adapters returned blocks of other weights, or damaged
blocks. A checksum detects neither. Each case was first reproduced on 65b9c36, with vLLM 0.33.0, LMCache
0.5.7.post1 and SGLang 1.0.1.

| Case | Reproduced with | Before | After |
| --- | --- | --- | --- |
| Layouts `LHBNC` and `BHLNC` | vLLM's `create_kv_cache_views` | Wrong bytes after a copy | Refused; the other four are exact |
| `RSWASpec`, sink, hidden-state, compressed and non-causal caches; `--prefix-match-unit` | vLLM's spec classes | Accepted | Refused |
| `tensorizer`, weight transfer, a branch name as the revision | vLLM's config classes | Accepted | Refused |
| `quantization_config` and five other settings | The same | One fingerprint | Two |
| Weights in a subdirectory, behind a link or in `.pth`; remote code | The same | One fingerprint | Two |
| A LoRA adapter replaced at the same path | Two servers | Wrong tokens | Equal to an uncached answer |
| A LoRA request after a base request, through LMCache | vLLM and an LMCache server | Wrong tokens | Equal to an uncached answer |
| vLLM's `reset_cache` | The connector; afterwards a server | `None`, which vLLM takes for success | No old block hits |
| SGLang's `clear()` | Its factory and host pool | The page hits | It misses |

## Settings

A list of the settings that matter had missed six. vLLM's own `ModelConfig.compute_hash` covers the
model's path and context limit, so equal models would not share. The fingerprint now takes every setting
of the model and its loader, except a list of those known to be harmless: an omission costs a miss. Files
are treated alike.

## Resets

| Option | Result |
| --- | --- |
| Report failure | vLLM's `/pause` and sleep mode raise. SGLang ignores the result and reports success. Chosen only beside a worker, whose keys belong to the whole cluster. |
| Delete the blocks | An engine that still has the old weights stores them again. Not built. |
| Count resets in the key | After a restart, or in another training run, the same count means other weights. Not built. |
| A random id in the key | Chosen. It is always right, but the engine shares nothing until it restarts. |

## LoRA

Hashing an adapter at its first request is not enough: vLLM may have loaded the files before they changed,
and tells a connector nothing about loads. Files whose status is older than the engine are the ones that
any load read, so only those are shared. Other adapters get keys of their own engine.

LMCache's L2 adapter runs in another process, and its keys carry no trace of the adapter. LMCache's own L1
tier has the same fault. The fix therefore has to be in the engine, as a subclass of LMCache's connector
that changes the salt.

## LMCache's own connector

At first the L2 adapter could not tell whether an engine used that subclass, and the docs only warned. With two
engines that had LMCache's own connector and a server each, a base request on one got the blocks of a LoRA
request on the other, and wrong tokens. Base requests through the subclass had those same keys.

| Option | Result |
| --- | --- |
| Refuse the engine at its start | Not possible. LMCache passes a plugin only keys and buffers, and tells it nothing when an engine registers. |
| Mark the salt | Not built. A client of an unsafe engine can send the mark as its `cache_salt`, and LMCache's quotas go by the salt. |
| Mark `ObjectKey.extra_attributes` | Not possible. They are not part of the string that a `native_plugin` gets. |
| Mark the model's name (chosen) | Only the engine sets it. It also separates the two connectors in L1, and hides blocks stored before the change. The same test now gets the uncached answer, and the pool stores nothing. |

`lmcache bench l2` has a fixed model name, and should test the
configuration that is deployed, so its unmarked keys are admitted. They are recognized by that name together with 64
leading zero bits in the hash, so a real model of that name is still refused.

## LMCache's optional modes

Until 0.4.0, `assume_fixed_weights` admitted unmarked keys. The server then had to guess the weights from its own files and a request's
age from pings, and the plugin had to correct LMCache's connector in every engine. Three known issues stayed open, because that connector
cannot see a deletion. The option was removed, with those guards.

The shared-memory mode [gave wrong answers](bugs/shm-paused-load-copies-other-chunks.md). In 0.5.7.post1 it comes from `--shm-name`, from `shm_name` in
`--l1-manager`, or from the default of `L1MemoryManagerConfig` in a program that builds its own server. Lazy allocation, several L1 managers or a small `/dev/shm`
turn it off again. Parsing the flags would miss some of that, so the server checks LMCache's result, `shm_pool_info`. A rank has no setting of its own, and checks the
name in the reply to each registration.

## LMCache transfers that outlive their blocks

In the mode `lmcache_driven`, the default on GPUs, the server copies the engine's blocks. It was first accepted after a reading of the source, which was wrong.
An independent tester (a model) paused the server of a CPU engine for 16 to 20 s. The heartbeat failed, LMCache's `get_finished` reported the pending transfers
as finished, and vLLM reused their blocks. The resumed server stored other requests' blocks under the first key, and a second engine that hit them gave other
tokens (2 of 2). A queued load overwrote a running request's blocks, which changed its log probabilities by 1.3 (2 of 2).

| Option | Result |
| --- | --- |
| Keep the blocks until the server replies | Not built. A rank cannot tell a paused server from one that has exited, which never replies. |
| Set the mode to `engine_driven` | Not built. On a GPU, `AsyncEngineDrivenTransferContext` reads the blocks in a thread, after the server's reply to `prepare_store`. By its source, stores keep the same window. |
| Give every rank the synchronous `EngineDrivenTransferContext`, and refuse `lmcache_driven` (chosen) | Each copy ends within its step. After pauses of 40 s, the second engine hit 768 tokens and gave the expected answer (2 of 2). |

By its source, that context supports CUDA tensors: it selects its kernels by their device, and synchronizes it around each copy. It has not been run on a GPU, so its cost there
is unknown. GPU engines now also block while their server is paused, as CPU engines did. A server accepts only `lmcache_driven` by default, so an upgraded GPU engine
would have waited for `lmcache.mp.mq_timeout` and exited. The L2 adapter therefore enables `engine_driven` in its server.

## LMCache stores that outlive a deletion's record

An epoch returns to its earlier value when the log drops the record, and LMCache's keys had only the epoch. The engine
[checked its scope before each store](bugs/lmcache-request-outlives-record.md), but a rank or server that paused after the check for longer than
`pool.max_idle_age` still stored the deleted objects, in L1 and in the pool.

| Option | Result |
| --- | --- |
| Check again in the server | Not built. Any check before the write leaves the same window, and L1 would need its own. |
| Put the dropped records in the whole key | Not built. Each truncation would empty the pool for all salts. |
| Change the salt only after a deletion or truncation | Not built. An unchanged salt does not show its cluster or tenant, so a restarted server would accept it after a change of either. |
| Put a generation in every salt, and remove it from the pool's key (chosen) | L1 misses an old object by its key. The adapter compares the generation with a scope's, and workers refuse a put whose scope is outdated. |

The generation hashes the epoch, the dropped records, the cluster and the tenant. It replaced the engine's checks, which could block a step for 1 s, and
the clearing of L1, which patched its manager. The pool's keys of 0.4.0 stay valid for plain salts of up to 64 characters.

Earlier designs kept the request's salt for LMCache's quotas. Only its L2 eviction reads those, and that has no effect on the pool, so the cost is limited to
other L2 adapters and to HTTP calls by salt.

A wrong guess in the test: a delayed store without a salt was expected to succeed. Workers refuse that too if the scope of its lookup precedes a dropped record, which costs a miss.

## Latent attention

A three-layer DeepSeek-V3 with random weights gave other tokens after a load than from scratch, which
looked like a fault in the copy. It is not. Decoding over 256 loaded tokens gave exactly the log
probabilities of decoding over the engine's own 256, while vLLM's prefill of the same 257 tokens, with
nothing loaded, chose another token. vLLM turns its own prefix cache off for this CPU back end, and the
connector now refuses it. On GPUs, where vLLM uses its prefix cache with these models, it is accepted.

## SGLang's pages without a prefix

A decode server offloads pages without `prefix_keys`, so they started a chain that no reader asked for.
The table has the ranges of three medians, for 128 pages of 1 MiB on 5 cores of a busy machine. Each new
option alternated with the first.

| Option | `batch_exists`, ms | `batch_get_v1`, ms | Offloaded pages |
| --- | --- | --- | --- |
| Chains only | 0.9-1.6 | 18-23 | Miss |
| Every page alone, 16 calls at a time | 26-42 | 38-73 | Hit |
| Chains, and single pages only without a prefix (chosen) | 1.2-1.3 | 20-22 | Hit |

The first reader copies a single page into the chain, because a lookup would otherwise end at the gap and
miss the next turn's pages.

## SGLang's pages of earlier weights

Found by an independent tester (a model). A server computed a prefix, got new weights with `flush_cache: false`, and attached
the back end. It computed later pages on the old prefix and stored them under the new digest. Another server hit 768 tokens
and gave a wrong answer. Without an attachment the server did the same to itself, after a later flush.

The radix cache's salt now covers the time of the last update and a random id of the last attachment to a running server. The
pool's keys cover neither. Each event leaves the radix cache cold. A server that starts with the back end keeps its salts.

A salt does not suffice: `write_back` stores an old page at its eviction, and a request that is received together with the
attachment has an earlier salt. A back end that is attached late therefore stores only the pages of requests that arrived
after it and have a joined salt. `test_the_radix_cache_misses_after_an_update_and_after_an_attachment` and
`test_a_late_attachment_stores_only_the_pages_of_later_requests` test the two parts.

## Detailed rules at 6cdf2c10

- When the log drops a record, the hashes of every request with a salt change, so those miss the engine's cache and LMCache's
  L1 tier once. Those that are running store nothing more. A scheduler whose log is new, or lacks a record that the engine has seen, has the same effect on all
  requests, and so has a change of the tenant. The pool's keys do not change.
- Each request waits up to 4 s to learn of its salt's deletions. If it cannot reach the pool, or its LMCache server, it also misses the
  engine's own cache, because a deletion may cover any block there. A scheduler that lacks a deletion of a connected worker or gateway
  counts as unreachable, so the engine asks the next one.
- A running SGLang server that attaches or detaches the back end misses the earlier pages of its radix cache. Its salts stay changed until it restarts.

The connector neither loads nor saves a block whose key may omit an input:

- Blocks from the first multimodal item that vLLM does not identify by a hash. That is every item with both
  `--no-enable-prefix-caching` and `--mm-processor-cache-gb 0`, an item with a client's `uuid`, and one under
  a LoRA adapter of the encoder. A `uuid` that looks like a hash, or that vLLM hashes together with
  processor options, must identify its item in all engines.
- All blocks of a request with streaming input, token type ids, a mix of tokens and embeddings, or an
  input that vLLM 0.33 does not have.

**LoRA adapters.** Engines share an adapter's blocks if its name, path and files are equal. The files must be
local and older than the engine. The blocks of any other adapter are cached for the engine that computed them only.
Each rank checks that a request runs on weights that were loaded from the very files that its path held at its arrival,
so ranks on several machines need a shared file system. After a mismatch, or a change of those files, the engine
bypasses the pool for that path until it restarts. Load new weights from a new path. If two engines in one process give different adapters
the same id, both adapters bypass the pool.

**Changing the weights.** Restart the engine, which gives it a new fingerprint. After `reload_weights`, `/pause` or
`/reset_prefix_cache?reset_external=true`, the engine uses keys of its own until it restarts: it
reads none of the old blocks, and no other engine reads its new ones. Sleep mode resets the caches too.
A request that is running or loading during `reload_weights`, or during a reset that fails, keeps its blocks, as in plain vLLM, and saves no more.
If your own code changes the weights, as in a worker extension, reset the caches before the next request.
An engine behind `kvfleet worker` refuses resets and reloads. A reset erases nothing; Retention describes deletion.

LMCache reuses an object's memory once its lock expires. The adapter therefore copies each object, and drops a transfer
that has waited half of the shortest time to live. It reads those from the server's command line:
`--l1-read-ttl-seconds`, `--l1-write-ttl-seconds`, and their overrides in each `--l1-manager`.

Keys cover each rank's exact parameters, so that only servers with equal parallelism share pages, if a local model's files change before
the attachment, or if the plugin does not see its tensors. It does not with load formats such as `sharded_state`, `gguf` and `bitsandbytes`,
or if the server starts without the back end and attaches it later. Such an attachment is refused if the server has LoRA adapters.
