# The changelog's upgrade steps were incomplete

**Found by** an independent tester (a model) of the operator's tools, who ran programs and commands from the docs of 0.3.0.

| The tester's script | Symptom | Correction |
| --- | --- | --- |
| `migrate-vllm-upgrade-step-order.py` | `describe-engine` failed in the changelog's order, because a running engine keeps the old package. | One engine restarts first, and the error says so. |
| `migrate-advertise-refuses-released-command.py` | A node with several addresses, no default route and a loopback `--advertise` no longer started. | That refusal is intended, and now has an upgrade step. |
| `migrate-simulated-chat-role-changed.py` | An answer's role changed with the simulated engine too, although the changelog named only vLLM. | The changelog and `docs/api.md` state it for every engine. |

The fault was in the documents, so the behavior is unchanged, the scripts still exit with 1, and there is no new test and no cost.
