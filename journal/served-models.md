# One gateway and one pool for all deployments

## Problem

A gateway had one tokenizer, template and `[api]`, and the handshake demanded one block geometry. Each
[deployment](deployments.md) needed gateways of its own, and a model with another geometry needed a second cluster.

## How a gateway gets a tokenizer

These options were weighed, not measured.

| Option | Why not, or why |
| --- | --- |
| A list of deployments in the gateway's file, with a reload | An operator step on each gateway, which must precede the first worker |
| The gateway downloads by the hub name | A fine-tuned model is a directory on the workers, and gateways may have no route to a hub |
| Schedulers relay the files | Megabytes on the connections that carry plans, and a copy in each scheduler |
| **The gateway pulls from a worker** | It is connected to every worker, and the engine beside that worker has the file |

The description is gzipped JSON with `[model]`, `[api]`, `[requests]` and the tokenizer's files. One part of 128 KiB is in
flight at a time, because tokens share the connection. A vocabulary of 50,000 words was served 93 ms after its worker had started (one run).

- The gateway caches a description by the deployment's id. A label can be reused once its workers have left, so the id covers the
  weights and, for a real engine, `[api]` and the adapters. A simulated worker does not verify `[api]`, so its id leaves that out.
- A real engine's worker builds the tokenizer once itself. Otherwise it would be healthy although no gateway can use it, and a rollout would continue.
- All tokenizers follow one history of deletions, so one that is built during a deletion caches nothing that it covers.

## Keys of versions with different tokenizers

| Option | Why not, or why |
| --- | --- |
| Hash the start of the text to a version | It sends every session with one system prompt to one version, and moves sessions when a share changes |
| Prepare for one version, and let the scheduler redirect | A second round trip inside the 30 ms cutoff |
| Tokenize once, and derive each version's keys | Only for equal tokenizers and templates, so it would be a second path |
| **Prepare the request for every version** | One path. Templates, limits and block sizes may all differ, and a version that rejects the request is left out |

The cost is gateway CPU time, body memory and token cache for each version while a name has several. It was not measured.
`model` may follow the prompt in a body, so token ids are hashed for the first model as they arrive, and are kept only if another model hashes differently.

## Blocks of different sizes

The tiers already held pool values of any size, and keys cover the geometry, so the store and the SSD format did not change.

- **Wrong guess:** copy orders need no size. A home on a worker of another geometry then failed the length check on every
  fetch. The order now has the size, which also selects the reservation and the kind of connection.
- A block of another size counts as a pool value. Its slot is padded by up to an eighth.
- **Bug:** after a restart, a salt's deletion erased such blocks that had no salt. Recovery took them for values of release 0.3.0 by
  their size. That rule was older than the saved sequence number that identifies those values, and 0.4.0 writes no value with salt 0.
- The handshake's geometry check also stopped a worker without its config file, which would evict down to the default capacity. That
  case is still refused, by its default name, unless the scheduler has that name too.

## LoRA adapters

An adapter is a name of its deployment, not a deployment, because it shares the workers and their load. Its keys cover a digest of its files.
vLLM reads those files again when an adapter has left its cache or is replaced at run time. The pool connector observes each load, and
stops sharing blocks. A worker could not do that without failing the handoff, so it refuses the settings that allow a second read.

## Runs on real processes

Each was run once, at 85f07d5f, on three cores of an overloaded machine.

| Run | Result |
| --- | --- |
| `bench --prefill 12 --decode 18 --load 0.9 --short-run --warm-up 90s --duration 200s --seed 101 --rollout 100s:180s --rollback 190s` | 6% good, and 5% without the rollout, so the timings say nothing. The hit ratios were 61.7% and about the same. One of 23,422 requests had a wrong answer. |
| `chaos --seed 7 --load 0.4 --duration 90s --rollout 12s:55s` | No violation in 2,411 requests. 86 failed, for a cause that was not examined, so 94.93% completed where 95% must. |

The wrong answer differed from its named version at the first token, and was admitted at the cutoff, 31 ms after its arrival. At that commit,
credit gave a request the version with the largest share even while it was reserving another version's workers. 970eeb47 keeps the
planned version. That fits the record. [Rollouts](rollouts.md) has the repeated runs.

## Bugs beside several versions

**Cached prompts were admitted as uncached.** Versions with other limits or timeouts were submitted as estimates, whose keys are inverted. They are now held with their
real keys, and planned again only if the admitted version's limits differ from the first one's.

**A follow-up lost its version while its history loaded.** The id's first key went into every version's chain, so all tied. The id now has a tag of its deployment.

**Aliases stayed stale.** A description was loaded once. It is now loaded again when the worker that sent it leaves, which a rolling restart does sooner or later.
