"""The registry of the engines' internals that this package changes (journal/engine-patches.md).

The engines promise nothing about these, and a hook that is no longer called can cause wrong answers or
revive deleted blocks. Add a version to an entry only after reading its target in that version, and
after `.ci/engines` has passed with it.
"""

import enum
import functools
import importlib
import inspect
import pkgutil
from collections.abc import Callable
from typing import Any

_Hook = Callable[..., Any]

_VLLM = frozenset({"0.33.0"})
_LMCACHE = frozenset({"0.5.7.post1"})
_SGLANG = frozenset({"1.0.1"})


class Patch(enum.Enum):
    """Each entry has its tested versions, its reason, and the qualified names of its targets."""

    # Every vLLM engine with one of kvfleet's connectors.
    VLLM_CONFIG = (
        _VLLM,
        "A model's settings files must be hashed before vLLM reads them.",
        "vllm.engine.arg_utils.EngineArgs.create_engine_config",
    )
    VLLM_RANK = (
        _VLLM,
        "A rank loads its weights before it has a connector, and needs calls that report their digest.",
        "vllm.v1.worker.worker_base.WorkerBase.__init__",
    )
    VLLM_TENSOR_READERS = (
        _VLLM,
        "Keys must cover the loaded tensors, because their files may change at any time.",
        "vllm.model_executor.model_loader.DefaultModelLoader.get_all_weights",
        "vllm.model_executor.model_loader.RunaiModelStreamerLoader.get_all_weights",
        "vllm.model_executor.model_loader.ShardedStateLoader.iterate_over_files",
    )
    VLLM_EXECUTOR = (
        _VLLM,
        "The scheduler and all ranks need equal digests before they create their connectors.",
        "vllm.v1.executor.Executor.initialize_from_config",
    )
    VLLM_RANK_CALLS = (
        _VLLM,
        "A reload of the weights notifies no connector.",
        "vllm.v1.executor.Executor.collective_rpc",
    )
    VLLM_LORA_LOADS = (
        _VLLM,
        "A request runs on whichever adapter was last loaded under its id, and no connector is notified.",
        "vllm.lora.worker_manager.WorkerLoRAManager._load_adapter",
    )
    VLLM_PREEMPTIONS = (
        _VLLM,
        "A priority preemption leaves uncomputed blocks in the prefix cache.",
        "vllm.v1.core.sched.scheduler.Scheduler._preempt_request",
    )
    VLLM_WINDOW_FREES = (
        _VLLM,
        "A sliding window frees its blocks while a save may still read them.",
        "vllm.v1.core.single_type_kv_cache_manager.SingleTypeKVCacheManager._remove_blocks_in_range",
    )
    VLLM_WINDOW_RESERVATIONS = (
        _VLLM,
        "A reservation counts the positions before a sliding window as blocks that its request has.",
        "vllm.v1.core.single_type_kv_cache_manager.SingleTypeKVCacheManager.get_num_blocks_to_allocate",
    )
    VLLM_FAILED_LOADS = (
        _VLLM,
        "After a failed load, a request with sliding windows needs more blocks than its reservation.",
        "vllm.v1.core.sched.scheduler.Scheduler._handle_blocked_waiting_request",
    )
    VLLM_STEP_IDS = (
        _VLLM,
        "An engine must learn when a request's first step arrived, and which of its items have a `uuid`.",
        "vllm.v1.engine.input_processor.InputProcessor.assign_request_id",
    )
    VLLM_MEDIA_HASHES = (
        _VLLM,
        "After this call, a client's `uuid` cannot be told from a hash of a multimodal item.",
        "vllm.renderers.base.BaseRenderer._process_multimodal",
    )
    VLLM_OFFLINE_STEPS = (
        _VLLM,
        "Only this loop knows which steps belong to one offline request.",
        "vllm.entrypoints.generate.beam_search.offline.BeamSearchOfflineMixin.beam_search",
    )
    VLLM_ONLINE_STEPS = (
        _VLLM,
        "Only these loops know which steps belong to one HTTP request.",
        "vllm.entrypoints.generate.beam_search.online.BeamSearchOnlineMixin.beam_search",
        "vllm.entrypoints.openai.responses.serving.OpenAIServingResponses._generate_with_builtin_tools",
    )

    # An engine with `KvfleetWorkerConnector`.
    VLLM_REQUEST_STATE = (
        _VLLM,
        "The V1 model runner starts a continued answer without its tokens and its generator's offset.",
        "vllm.v1.worker.gpu_input_batch.CachedRequestState.__post_init__",
    )
    VLLM_LOCAL_HITS = (
        _VLLM,
        "With sliding windows, a hit in vLLM's own cache lacks blocks that the worker needs.",
        "vllm.v1.core.kv_cache_manager.KVCacheManager.get_computed_blocks",
    )
    VLLM_STEP_FAILURES = (
        _VLLM,
        "A dead engine gives every request the same error, and only its rank knows the step that raised.",
        "vllm.v1.worker.worker_base.WorkerWrapperBase.execute_model",
    )
    VLLM_SAMPLER_FAILURES = (
        _VLLM,
        "A step's logits processors and grammars run in a second call, which can raise too.",
        "vllm.v1.worker.gpu_worker.Worker.sample_tokens",
    )
    VLLM_SEEDED_DRAFTS = (
        _VLLM,
        "Another engine cannot repeat the random draws that verify drafts, so seeded requests get none.",
        "vllm.v1.core.sched.scheduler.Scheduler.add_request",
    )
    VLLM_EMPTY_TOP_K = (
        _VLLM,
        "With speculation, `top_k` in a step without drafts crashes a CPU engine, and then the next one.",
        "vllm.v1.sample.ops.topk_topp_sampler.apply_top_k_only",
    )
    VLLM_DRAFT_PARAMETERS = (
        _VLLM,
        "On a CPU, drafts get uninitialized memory as their `temperature`, `top_k` and `top_p`.",
        "vllm.v1.sample.rejection_sampler.expand_batch_to_tokens",
    )
    VLLM_BUDGET_ROWS = (
        _VLLM,
        "A request that moves to the row of a finished one inherits its `thinking_token_budget`.",
        "vllm.v1.sample.thinking_budget_state.ThinkingBudgetStateHolder.sync_batch",
    )
    VLLM_BUDGET_PROGRESS = (
        _VLLM,
        "A continued or preempted answer repeats the forced end of its reasoning.",
        "vllm.v1.sample.thinking_budget_state.ThinkingBudgetStateHolder.update_state",
    )
    VLLM_BUDGET_LOGITS = (
        _VLLM,
        "With speculation, a request without drafts forces the end of its reasoning in another one's row.",
        "vllm.v1.sample.thinking_budget_state.ThinkingBudgetStateHolder.apply_to_logits",
    )
    VLLM_GRAMMAR_BACKENDS = (
        _VLLM,
        "An engine serves only the back end of its first grammar, so engines would accept different requests.",
        "vllm.v1.structured_output.StructuredOutputManager.grammar_init",
    )
    VLLM_GRAMMAR_TOKENS = (
        _VLLM,
        "A continued answer's grammar must take the earlier tokens one by one, or fail its request.",
        "vllm.v1.structured_output.backend_types.StructuredOutputGrammar.accept_tokens",
    )
    VLLM_DETOKENIZER = (
        _VLLM,
        "The output starts with the whole prompt if that ends inside a character.",
        "vllm.v1.engine.detokenizer.BaseIncrementalDetokenizer.decode_next",
    )

    # An engine with `KvfleetLMCacheConnector`.
    VLLM_CONNECTOR_NAMES = (
        _VLLM,
        "A MultiConnector decodes the statistics of its parts by their registered names.",
        "vllm.distributed.kv_transfer.kv_connector.factory.KVConnectorFactory.get_connector_class_by_name",
    )
    LMCACHE_TRACKERS = (
        _LMCACHE,
        "A tracker's salt must cover the LoRA adapter, resets and deletions. A subclass overrides these.",
        "lmcache.integration.vllm.lmcache_mp_connector.LMCacheMPConnector._get_or_create_request_tracker",
        "lmcache.integration.vllm.lmcache_mp_connector.LMCacheMPConnector._cleanup_request_tracker",
    )
    LMCACHE_CONNECTIONS = (
        _LMCACHE,
        "A transfer to a server that stops without closing its connection blocks the engine.",
        "lmcache.v1.multiprocess.transport.zmq_impl.mq.MessageQueueClient.__init__",
    )
    LMCACHE_DISCONNECTIONS = (
        _LMCACHE,
        "A closed connection ends a client's streams, but its calls wait for their timeout.",
        "lmcache.v1.multiprocess.transport.zmq_impl.mq.MessageQueueClient.cancel_streams",
    )
    LMCACHE_CALLS = (
        _LMCACHE,
        "A transfer without a connection blocks its engine until the server returns.",
        "lmcache.v1.multiprocess.transport.zmq_impl.mq.MessageQueueClient.submit_request",
    )
    LMCACHE_REPLIES = (
        _LMCACHE,
        "Only a reply shows that a client is connected again.",
        "lmcache.v1.multiprocess.transport.zmq_impl.mq.MessageQueueClient.process_inbound",
    )
    LMCACHE_RANK_MEMORY = (
        _LMCACHE,
        "A rank must refuse a server that offers shared memory.",
        "lmcache.v1.multiprocess.transfer_context.worker_transfer.create_engine_driven_context",
    )
    LMCACHE_RANK_TRANSFER_MODE = (
        _LMCACHE,
        "An asynchronous transfer can access blocks that vLLM has reused, and no option disables those on a GPU.",
        "lmcache.integration.vllm.vllm_multi_process_adapter.create_transfer_context",
    )

    # An LMCache server with `KvfleetL2Adapter`.
    LMCACHE_SERVER_TRANSFER_MODE = (
        _LMCACHE,
        "By default, a server does not register a rank that copies its own blocks.",
        "lmcache.v1.multiprocess.modules.engine_driven_transfer.EngineDrivenTransferModule.create",
    )
    LMCACHE_SERVER_MEMORY = (
        _LMCACHE,
        "An L2 adapter does not learn whether its server has shared memory, which it must refuse.",
        "lmcache.v1.multiprocess.modules.management.ManagementModule.__init__",
    )
    LMCACHE_SCOPE_CALLS = (
        _LMCACHE,
        "Engines learn of deletions through their server, to which an L2 adapter cannot add a call.",
        "lmcache.v1.multiprocess.modules.management.ManagementModule.poll_kvfleet_scope",
    )
    LMCACHE_PINGS = (
        _LMCACHE,
        "A restarted server confirms the pings of unknown ranks, which then never register again.",
        "lmcache.v1.multiprocess.modules.management.ManagementModule.ping",
    )
    LMCACHE_TRANSFERS = (
        _LMCACHE,
        "A server sends no reply to an unknown rank's transfer or a failed one, which blocks that rank's engine.",
        "lmcache.v1.multiprocess.modules.engine_driven_transfer.EngineDrivenTransferModule.prepare_store",
        "lmcache.v1.multiprocess.modules.engine_driven_transfer.EngineDrivenTransferModule.commit_store",
        "lmcache.v1.multiprocess.modules.engine_driven_transfer.EngineDrivenTransferModule.prepare_retrieve",
        "lmcache.v1.multiprocess.modules.engine_driven_transfer.EngineDrivenTransferModule.commit_retrieve",
    )

    # An SGLang server with `KvfleetHiCacheStorage`.
    SGLANG_MODEL_LOADS = (
        _SGLANG,
        "A model's files may change between its load and the attachment of the back end.",
        "sglang.srt.model_executor.model_runner.ModelRunner.load_model",
    )
    SGLANG_TENSOR_READER = (
        _SGLANG,
        "Keys must cover the loaded tensors, because their files may change at any time.",
        "sglang.srt.model_loader.loader.DefaultModelLoader._get_weights_iterator",
    )
    SGLANG_WEIGHT_UPDATES = (
        _SGLANG,
        "An update of the weights notifies no back end. A direct write to memory calls only the second target.",
        "sglang.srt.managers.scheduler_components.weight_updater.SchedulerWeightUpdaterManager._observe_weight_load",
        "sglang.srt.model_executor.model_runner_components.weight_updater.WeightUpdater.begin_weight_update",
    )
    SGLANG_ARRIVALS = (
        _SGLANG,
        "A deletion must cover the requests that the API server has received, but not the scheduler.",
        "sglang.srt.managers.io_struct.TokenizedGenerateReqInput.wrap_pickle_fields",
        "sglang.srt.managers.io_struct.TokenizedEmbeddingReqInput.wrap_pickle_fields",
    )
    SGLANG_SAMPLE_ARRIVALS = (
        _SGLANG,
        "Parallel samples are created after their prompt's prefill, but must have their request's arrival.",
        "sglang.srt.managers.io_struct.GenerateReqInput.normalize_batch_and_arguments",
    )
    SGLANG_SESSIONS = (
        _SGLANG,
        "A streaming session reuses its pages under any salt, and so after a deletion.",
        "sglang.srt.session.streaming_session.StreamingSession.try_match_prefix",
    )
    SGLANG_SESSION_NODES = (
        _SGLANG,
        "With a back end, the second turn of a streaming session crashes the scheduler in these calls.",
        "sglang.srt.mem_cache.unified_radix_cache.UnifiedRadixCache.is_backuped",
        "sglang.srt.mem_cache.unified_radix_cache.UnifiedRadixCache.is_root",
        "sglang.srt.mem_cache.unified_radix_cache.UnifiedRadixCache.get_last_hash_value",
    )
    SGLANG_MESSAGES = (
        _SGLANG,
        "A request's salt must cover its deletions before any rank searches the radix cache.",
        "sglang.srt.managers.scheduler_components.request_receiver.SchedulerRequestReceiver._pull_raw_reqs",
    )
    SGLANG_REQUESTS = (
        _SGLANG,
        "An embedding request has no salt, and no request has the time that it waited for its scope.",
        "sglang.srt.managers.req.Req.__init__",
    )
    SGLANG_MEDIA_SALTS = (
        _SGLANG,
        "The pool's keys need a request's media without the factors of the radix cache.",
        "sglang.srt.managers.req.Req.bind_multimodal_cache_namespace",
    )
    SGLANG_SEEDS = (
        _SGLANG,
        "One salt seeds the keys of the radix cache and of the pool, which must omit the server's history.",
        "sglang.srt.mem_cache.utils.storage_namespace_seed",
    )
    SGLANG_PAGE_HASHES = (
        _SGLANG,
        "Each page needs a second key, from the pool's seed.",
        "sglang.srt.mem_cache.utils.get_native_hash",
    )
    SGLANG_INSERTIONS = (
        _SGLANG,
        "A store does not name its request, whose start decides whether a deletion covers it.",
        "sglang.srt.mem_cache.unified_radix_cache.UnifiedRadixCache._checkpoint_into_tree",
    )
    SGLANG_OFFLOADS = (
        _SGLANG,
        "A decode server's offload does not name its request either.",
        "sglang.srt.disaggregation.decode_kvcache_offload_manager.DecodeKVCacheOffloadManager._compute_prefix_hash",
    )

    def __init__(
        self, tested_versions: frozenset[str], reason: str, *targets: str
    ) -> None:
        self.tested_versions, self.reason, self.targets = (
            tested_versions,
            reason,
            targets,
        )
        self.package = targets[0].partition(".")[0]

    def install(self, hook: _Hook) -> None:
        """Make each target call `hook` with the original and its arguments.

        A second call replaces the first one's hook.
        """
        for owner, name in self._resolve_targets():
            original = _ORIGINALS.setdefault(
                (owner, name), inspect.getattr_static(owner, name)
            )
            if isinstance(original, staticmethod | classmethod):
                setattr(
                    owner, name, type(original)(_wrap_function(original.__func__, hook))
                )
            else:
                setattr(owner, name, _wrap_function(original, hook))

    def install_on(self, instance: object, hook: _Hook) -> None:
        """Like `install`, for one instance. `hook` gets the bound method, and no `self`."""
        name = self._get_attribute_name()
        setattr(instance, name, _wrap_function(getattr(instance, name), hook))

    def remove_from(self, instance: object) -> None:
        delattr(instance, self._get_attribute_name())

    def add_attribute(self, value: object) -> None:
        """Define a target that the engine does not have."""
        for owner, name in self._resolve_targets():
            setattr(owner, name, value)

    def _get_attribute_name(self) -> str:
        (target,) = self.targets
        return target.rpartition(".")[2]

    def _resolve_targets(self) -> list[tuple[object, str]]:
        require_tested_version(self.package)
        parts = (target.rpartition(".") for target in self.targets)
        return [(pkgutil.resolve_name(owner), name) for owner, _, name in parts]


_ORIGINALS: dict[tuple[object, str], Any] = {}


def _wrap_function(original: _Hook, hook: _Hook) -> _Hook:
    # LMCache finds its handlers by their attributes and signatures.
    @functools.wraps(original)
    def call_hook(*args: Any, **kwargs: Any) -> Any:
        return hook(original, *args, **kwargs)

    return call_hook


def require_tested_version(package: str) -> None:
    """Raise unless every patch of `package` was tested with its version, in any build such as `+cu130`."""
    version = importlib.import_module(package).__version__
    tested_versions = frozenset.intersection(
        *(patch.tested_versions for patch in Patch if patch.package == package)
    )
    if version.partition("+")[0] not in tested_versions:
        requirements = " or ".join(
            f"{package}=={tested}" for tested in sorted(tested_versions)
        )
        raise RuntimeError(
            f"kvfleet patches internals of {package}, and was not tested with version {version}. "
            f"Install {requirements}, or a release of kvfleet that supports {version}"
        )
