# A long stream with log probabilities could not move

**Found by** an independent tester (a model) of real engines. Script: the tester's `engines-long-logprobs-stream-cannot-move.py`.

**Symptom.** With over 32 MiB of deltas, a stream survived neither its worker nor its gateway, and connections to healthy nodes were closed. Many smaller
streams that moved at once closed them too.

**Cause.** A lease carried all deltas in one frame, twice for each attempt. A connection encoded every message at once, and closed beyond 16 MiB.

**Fix.** Deltas over 8 MiB travel in parts, once. A connection encodes a lease or a part only when less than 1 MiB is unwritten. The script and its control exit 0.

**Test.** `bulk_messages_wait_for_a_slow_peer_and_keep_their_order`, `deltas_beyond_the_size_of_a_frame_reach_the_gateway_that_attaches` and
`a_lease_is_not_found_before_all_of_its_deltas_have_arrived`.

**Cost.** Other messages on that connection wait behind the parts. Between a node of 0.5.0 and one of 0.6.0, an answer with over 8 MiB of deltas cannot be resumed.
