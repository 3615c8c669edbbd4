# Two of 16 readers of one document were refused by an idle cluster

**Found by** a model that worked on the planner, in the simulator: 2+3 workers, and 16 simultaneous readers of 464,000 new tokens.

**Cause.** The table of blocks in flight keeps five bookings for a key. After five readers in a row had the same decode worker, the planner no longer knew
that the other two were receiving the document. The 14th reader booked a second handoff, and the last two were predicted at 2.13 s.

**Fix.** If a bucket's oldest entry is a live booking with the same key, a new booking replaces one that has its own workers instead.
All 16 readers complete.

**Test.** `many_readers_share_one_handoff_to_each_decode_worker`, which fails without the fix.

**Cost.** Booking a reader of such a prefix reads up to five other bookings for each checkpoint; the time was not measured. With over five
pairs of workers, the oldest is still forgotten. Good requests at load 2, one short run each: `shared-documents` 73.9% before and 73.3%
after, `hot-prefix` 65.3% and 65.2%.
