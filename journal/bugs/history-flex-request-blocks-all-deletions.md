# One deleted flex request kept every tenant's deletions pending

**Found by** an independent tester (a model) in the area of clients' histories. Script: `history-flex-request-blocks-all-deletions.py`.

**Symptom.** After a tenant deleted the salt of its started flex request, every deletion took 10 s and got a 202 for as
long as that request yielded to ordinary load.

**Cause.** A worker confirms deletions in serial rounds, and a round waited for every pin of a covered extent. A long
ordinary prefill and a hung read or write held it in the same way.

**Fix.** A round waits 1 s. It then withdraws the SSD copies of the extents that are still pinned, erases their slots in
place, and confirms. The slots stay occupied until the last pin, because a read may use them. Later rounds do not wait
for those extents again, and a round after their last pin zeroes the freed memory. Preempting flex attempts was
rejected, since it covers neither long prefills nor hung jobs.

**Tests.** `a_lasting_pin_keeps_only_its_dram_and_delays_no_later_deletion`.

**Cost.** A covered request computes the blocks that it has not read from SSD within 1 s. A 200 now often precedes the
end of a long covered prefill, whose blocks are then still in DRAM, as documented.
