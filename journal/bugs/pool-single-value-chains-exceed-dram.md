# Small values took four times the DRAM that they were charged

**Found by** an independent tester (a model) in the area of the pool. Script:
`crashes-and-hangs/pool-single-value-chains-exceed-dram.py`.

**Symptom.** 120,000 values of 256 bytes were charged 31 MB and took 127 to 145 MB.

**Cause.** Nothing charged for an extent, its vectors, and its entries in tables and queues.

**Fix.** `bookkeeping.rs` charges them for every extent with a value that is not a model block. They displace blocks but
never fail a reservation, so a failed reservation still evicts nothing. Extents are boxed and the hash tables shrink, so
that their memory can be returned. The script's workers are now charged 114 MB, their capacity, and grow by 95 MB.

**Tests.** `value_sizes::the_bookkeeping_of_small_values_in_both_tiers_fits_in_dram`, which fails without the charge.
Three older store tests compute exact payload totals for capacities of a few blocks, so the store's tests turn
`charges_bookkeeping` off by default. The script and its control exit 0.

**Cost.** A worker holds fewer tiny values, and each access to an extent follows one more pointer.
