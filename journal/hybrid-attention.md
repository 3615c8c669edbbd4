# Sliding-window and full attention together

The problem: the connectors handled one block table. vLLM therefore turned off its hybrid allocator, and gave every layer
the blocks of full attention. That takes up to six times the memory for a model with five windowed layers in six, and had no test.
Models whose layers differ in size (Gemma 4) or all have a window (Mistral) were refused.

## What a block of the pool holds

| Option | Assessment |
| --- | --- |
| Keep full allocation, and only accept unequal layers | The least code, but an engine holds far fewer long contexts than plain vLLM. It remains available as `--disable-hybrid-kv-cache-manager`. |
| One chain for each group, with only the last window of each prompt | The fewest bytes. A hit could end only where an earlier prompt ended, and the index, the plans and eviction would all need a second kind of chain. Not built. |
| Every layer in every block (chosen) | A hit can end after any block, and nothing outside the connector changes. The pool and the network carry as many bytes as for full attention. A load discards the pages outside the windows. |

vLLM equalizes page sizes by giving groups different block sizes, such as 128, 128 and 256 tokens in the test's Gemma 4. The pool's block has their least common multiple.

## What goes wrong with the hybrid allocator

`test_vllm_windows.py` runs vLLM's own scheduler, synchronous and asynchronous, with two ranks and a mock model that checks every value it attends to.
Transfers end in random order, loads fail, and requests are preempted and aborted. Each row was removed alone. The count is of its 16 cases, on 4 to 14 seeds.

| Hazard | Remedy | Failing cases without it |
| --- | --- | --- |
| A window frees a block that a save has yet to read. The save stores another request's bytes with a valid checksum. | The window frees nothing from the oldest unfinished save on. | 14 |
| One rank ends its save before another. | The scheduler counts the ranks' reports. | 14 |
| A failed load cannot keep its leading blocks, which lack their own window. | The whole load is recomputed. | 14 |
| After loading a whole prompt of N tokens, vLLM computes token N again, but has allocated the window of token N + 1. With a window of one more than a multiple of the block size, it then attends to its null block. | One block fewer is loaded. | 10 |
| A hit in vLLM's own cache has only its last window, so earlier blocks cannot be saved. | They are skipped. | 7 |
| A worker waits for those blocks. | Beside a worker, a local hit ends at the worker's last block. | 7 |
| vLLM caps a window's reservation, and then subtracts the length of the block table, null blocks included. Two loaded requests then wait for each other forever. | The reservation subtracts only real blocks. | 1 |
| A request whose load failed needs a whole step's blocks, and stays ahead of loaded requests that hold them. | It moves to the ordinary queue. | 1 |

The two deadlocks are in vLLM's code for every asynchronous connector. I found neither by reading, and the real servers passed their test with both.
With all remedies, 150 seeds of each case passed.

`test_vllm_hybrid.py` compares real servers with plain vLLM. CI runs its Gemma 4. It also passed once with Mistral, and once with Gemma 3 under n-gram speculation. A smaller comparison passed with two ranks,
and with unequal layers under `--disable-hybrid-kv-cache-manager`. With that flag, plain vLLM does not start a Gemma 4 whose layers share caches.

The first design held references to the blocks of each save. A reset of the cache then fails, since it expects a preemption to free everything, and a window
smaller than the pool's block is freed before that block is complete. Delaying the window's own release has neither problem.

The pool connector does not limit local hits. It learns the pool's hit only after the local one, and requests that arrive together would each compute
their common prefix. The cost: a prefix that the pool has evicted is not stored again while the engine has it.

## Memory

A request takes blocks in proportion to its length, plus its windows. The scheduler has only a token count, so the connector reports what is left after the windows of
`--max-num-seqs` requests, or the count for full allocation if that is larger. A cost for each request in the planner would be exact, and was not built.

## LMCache

LMCache's connector has its own support for groups. With windows of 128 and 257 tokens, its answers equalled plain vLLM's for all three test models. It stops at the first store if a window
is smaller than its chunk and no multiple of the block size. Reading it against the table above showed two hazards after a failed load, which were not reproduced on servers:
with one windowed group it reports failed blocks and not the request, and it then stores chunks that lack part of their window. `corrections.py` prevents both, and the deadlocks.

## Still refused

A recurrent layer has one state and not one for each token, so a block would need a snapshot at its end. Chunked attention and windows of latent attention keep the full allocation
that they had. The latter cannot run on a CPU.

## Detailed rules at 6cdf2c10

With models such as Gemma 3, Gemma 4 and Mistral, the engine frees what its windows have passed, once that is saved. A block of the pool holds every layer, so a hit can end after any
block, and transfers are as large as with full attention. If the layers have several block sizes, the pool's is their least common multiple.

- A load that fails is recomputed from its start.
- A prefix that the pool has evicted is not saved again while the engine's own cache has it, except beside a worker.
- A worker books memory for the windows of `--max-num-seqs` requests, but never more than for full attention. A lower limit admits more long contexts.
