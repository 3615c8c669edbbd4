# Patches of the engines' internals

The problem: a review found that the Python package replaced internals of vLLM, LMCache and SGLang from over a dozen modules, with no version check.
Five patches applied to every vLLM process of the environment, and four to every SGLang process. If a later engine stops calling a patched method, nothing fails,
but keys or deletions become wrong.

## The registry

`Patch` in `python/kvfleet/_patches.py` has each target with its reason and tested versions, and is the only code that replaces a method. A test installs
every patch, scans the engines' modules and classes for kvfleet's functions, and requires that set to equal the registry's.
Importing an adapter checks the version first, so that the message names the version instead of a missing import. There is no override, because the
failure that it would allow is silent.

## Engines without kvfleet

Hooks must run before the front end reads the model's settings and before a rank loads its weights. vLLM imports a connector later than both, and passes a plugin no arguments.
The options were compared by reading vLLM 0.33.0.

| Option | Assessment |
| --- | --- |
| Hooks in every process that test the configuration (0.4.0) | They patch every engine, and their imports can break one of another version. |
| No plugin; patch when vLLM imports the connector | The model's settings are read by then, so a checkpoint that is replaced in those seconds is not noticed. |
| One hook that removes itself at the first configuration | It still patches every front end during its start. |
| The plugin only imports the configured modules, and importing an adapter patches (chosen) | It imports nothing of the engine. It has to find the configuration in its callers' frames or the command line. |

Its first version read the callers' attributes with `getattr`, which recursed without end in vLLM's half-built `WorkerWrapperBase`, even without a connector. The test that starts
a plain engine found that. It also imported the configured modules in each rank, where vLLM's CPU back end then scans all modules for Triton kernels, and failed once
LMCache was loaded. Engine cores and ranks now import only `kvfleet.vllm`, and only if their front end has marked the configuration.

The chosen plugin misses a program that sets the configuration after it has loaded the plugins. The connector then finds no digest of the settings,
which only the three start-up hooks together produce, and refuses to start.

An SGLang server may attach the back end while it runs, so its load and any update of its weights are no longer observed. Its keys then cover every parameter
exactly. Its LoRA adapters cannot be identified that way, so the attachment is refused if it has any.

## A failed load inside a `MultiConnector`

vLLM's scheduler reads only the outermost `kv_load_failure_policy`, so [a failed load gave a 500](bugs/shm-multi-connector-failed-load-fails-request.md). The front end's hook now lists the parts, sets that
policy, and refuses conflicting parts. That also removed the patch of `create_connector`.
