# Copies between a GPU's cache and the pool

The problem: on a GPU the connector copied on the model's thread, through pageable memory, with host
memory for a whole transfer at once. It also dropped saves without a message once 64 were queued.

No GPU was available, so the options below were compared by reasoning, and the buffer sizes are not tuned.
`benchmarks/engines/gpu_copy.py` is the measurement to run. It covers the pages of Llama 3 and those of
DeepSeek-V3's latent attention. Three later attempts to get a GPU failed too ("no device machine could be started right now"), so the script itself has never run.

| Option | Assessment |
| --- | --- |
| One asynchronous copy for each page | A page of Llama 3 8B has 64 KiB, about 1.3 us at 50 GB/s, which is less than launching the copy takes. |
| `cudaMemcpy2DAsync` for each block | It needs no kernel and no GPU memory, but PyTorch does not expose it, and the layers of a large cache are over 2 GiB apart. |
| Launch the copies on the model's thread, and poll their events in each step | Bounded buffers then move only one buffer's worth in each step, and the thread's time grows with the transfer. |
| Pack blocks with a kernel, on threads that each have a buffer and a stream (chosen) | The model's thread only records one event and queues each transfer. It costs GPU memory as large as the pinned memory. |

By reading, a load from a local worker cannot reach the bus's rate yet. The worker copies each block into shared memory, the connector copies it again into a pinned buffer, and each block costs a
message. The next step is to register the shared memory itself as the staging buffer, and to request a whole buffer in one message. It was not built, because its gain and its
effect on the model's steps cannot be measured without a GPU.

## Saves

A queued save holds its blocks, so an unbounded queue behind a stalled pool would stop the engine. A bound
on the count also drops saves when the pool is healthy and the batch is large, and a worker waits for every
block of a prefill. Saves are now skipped only if the last one failed and they have waited 2 s. In a test
with 200 queued saves, all are stored; with a failing store, at most 4 are tried, and each of the 200 is logged.
