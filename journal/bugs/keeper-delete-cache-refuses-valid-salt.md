# `delete-cache` refused salts that resemble a secret's assignment

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `keeper-delete-cache-refuses-valid-salt.py`.

**Symptom.** `delete-cache --cache-salt api_key_id=7` exited with 2 and deleted nothing. Release 0.3.0 accepts it.

**Cause.** The checks that keep secrets out of errors scanned every argument, including the free text of a salt.

**Fix.** They skip the value of `--cache-salt`. `a_cache_salt_may_resemble_the_assignment_of_a_secret` fails without that.

**Cost.** None.
