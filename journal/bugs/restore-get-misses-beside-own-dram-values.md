# A get missed a value on SSD if its other values filled the DRAM

**Found by** an independent tester (a model) of restores. Script: the tester's `restore-get-misses-beside-own-dram-values.py`.

**Symptom.** With 100 MB of DRAM for each worker, one get of a chain of three 40 MB values returned two. Release 0.3.0 returned all.

**Cause.** The get pinned its values in DRAM until its end, so it could reserve no read buffer. It waited only for other
streams' reservations.

**Fix.** A get also waits for the pins of gets. Once a waiting get has sent its values from DRAM, it unpins them.
The script and its control exit 0.

**Test.** `gets_hit_on_ssd_although_their_other_values_fill_the_dram`, with one to three gets, fails without the fix.

**Cost.** A get can wait for a slow client's pins, for at most 10 s, where it missed at once.
