# The first complete version

Commit `49d3542` is the first measured version that served requests end to end on separate processes, with
every answer verified. Its default policy was `mooncake`. Later versions are timed against it with
these commands, whose flags stay stable:

```sh
cargo build --release
target/release/kvfleet bench --duration 120s --seed 11
target/release/kvfleet bench --trace mooncake_conversation.jsonl --speed 25
```

Figures from 8+12 real processes, release build without LTO, the four runs at once on 16 vCPUs of an
AMD EPYC virtual machine:

| Run | Policy | Good | p99 TTFT | Token hit ratio |
| --- | --- | --- | --- | --- |
| `rated`, load 1.0, 7,164 requests | `mooncake` | 99.14% | 1,918 ms | 67.6% of 70.0% possible |
| | `kvfleet` | 100% | 1,242 ms | 69.48% of 69.48% |
| Conversation trace, 12,031 requests | `mooncake` | 100% | 500 ms | 36.61% of 37.33% |
| | `kvfleet` | 100% | 408 ms | 37.33% of 37.33% |

The `mooncake` result on `rated` was marginal: seed 1 gave 94.3% over its first 20 s on a busy
machine.
