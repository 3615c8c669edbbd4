# A copy beside the served model disabled sharing

Found by an independent tester (a model) of the adapters and pool clients.

`cp -a staging/. models/` while engines started from `models/served` left each with keys of its own. It was a regression
from `connectors-weights-replaced-at-start.md`.

**Cause.** New attributes change a directory's status time as a rename does.

**First fix.** A rename also changes the directory's parent, so a directory with an unchanged parent counted as the same
one. If the parent changed too, file times could not tell the two apart.

**Fix.** The check of file times is gone; see `connectors-weights-replaced-at-start.md`.

**Test.** `test_engines_share_blocks_by_their_loaded_weights` in `tests/engines/test_vllm_weights.py` changes the
attributes of two nested directories while its last two engines start.
