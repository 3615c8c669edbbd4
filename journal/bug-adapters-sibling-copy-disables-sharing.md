# A copy beside the served model disabled sharing

Found by an independent tester (a model) of the adapters and pool clients.

`cp -a staging/. models/` while engines started from `models/served` left each with keys of its own. It was a regression
from `bug-connectors-weights-replaced-at-start.md`.

**Cause.** New attributes change a directory's status time as a rename does.

**Fix.** A rename also changes the directory's parent, so a directory with an unchanged parent is the same one.

Still open: if the parent changes too, file times cannot tell the two apart, and the engine shares nothing. vLLM creates
connectors only after loading, so there is no earlier inode number to compare.

**Test.** `tests/engines/test_vllm_requests.py`: `test_new_attributes_of_a_parent_are_no_change`.
Its case with a nested directory is expected to fail.

**Cost.** None.
