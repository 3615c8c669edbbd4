# A rate in bits was read as bytes

A lead from a model's review. Trigger: `link_rate = "100Gb"` gave 100 GB/s, eight times the link's rate.

Cause: `bytesize` ignores letter case. The other units:

| Value | Before | Now |
| --- | --- | --- |
| A link or SSD rate of `100Gb`, `100gb` or `100G` | Bytes | An error that names bits, the key and the line |
| A rate of `100Gbit` or `100Gbps` | An error | The same new error |
| A capacity of `64Gb` or `64 gb` | Bytes | Unchanged, since capacities are not given in bits |
| A duration flag of `5M` or `200MS` | Five months, and an error | Five minutes and 200 ms, as in the file |

Cost: a file with a rate such as `50gb` needs a capital `B`. The docs of 0.3.0 showed only capitals.

Tests: `a_rate_that_could_be_in_bits_is_an_error` and `the_unit_of_a_duration_flag_ignores_letter_case`.
