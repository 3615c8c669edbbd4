# The playout buffer delayed a stop condition

Found by an independent tester (a model), area: core.

Trigger: a stream that ends by `stop_token_ids` at token 60. It ended 180 to 210 ms later than with `max_tokens`, and with a deadline
inside that delay `cached_tokens` was 0. Now it ends 45 ms later, with the right count.

Cause: the stop filter saw only the tokens that left the buffer, and a failure after the stop had no count.

Fix: each event comes with all received tokens, and each terminal one with the count. The worker does not know the condition, so up to one
`worker.stream_interval` remains.

The tester also saw such streams count as not good once. By the code, a stop at the first token was judged by the time of its completion
against a budget of 0 intervals. It is now judged by the time of its last delivery. That case was not rerun.

Test: `stop::a_stop_token_ends_a_stream_while_it_is_in_the_playout_buffer`, which fails on 0.3.0.

The tester's script is `core-playout-delays-stop.py`.
