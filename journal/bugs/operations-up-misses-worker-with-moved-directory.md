# `up` missed a worker whose directory had left the state directory

**Found by** an independent tester (a model) in the area of operations. Script: `operations-up-misses-worker-with-moved-directory.py`.

**Symptom.** After the state directory was restored, `up` confirmed the roster, and a deletion got a 200 while the moved
directory had the tenant's blocks.

**Cause.** `up` compared only the number of entries and of local directories for each name.

**Fix.** A scheduler's status has the ids of the roster's directories, and each must be an id file in the state
directory.

**Tests.** `up_records_a_local_worker_whose_directory_has_left_the_state_directory`.

**Cost.** `up` lists each worker directory once more a second.
