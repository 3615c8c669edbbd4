"""What vLLM's own scheduler leaves in its prefix cache when it preempts a request.

`test_vllm_requests` imports LMCache, which `.ci/engines` provides only to files that name it.
"""

from unittest.mock import Mock

from test_vllm_configuration import base_config, build_cache_config, config  # noqa: F401
from test_vllm_requests import BLOCK_TOKENS, build_request
from vllm.config import VllmConfig
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.executor import Executor
from vllm.v1.outputs import ModelRunnerOutput
from vllm.v1.structured_output import StructuredOutputManager


def test_a_preempted_request_leaves_only_computed_blocks(
    config: VllmConfig,  # noqa: F811
) -> None:
    def run_step() -> None:
        output = scheduler.schedule()
        request_ids = list(output.num_scheduled_tokens)
        indices = {request_id: index for index, request_id in enumerate(request_ids)}
        tokens = [[9] if key == urgent_request.request_id else [] for key in indices]
        scheduler.update_from_output(
            output, ModelRunnerOutput(request_ids, indices, tokens)
        )

    executor = Mock(vllm_config=config, collective_rpc=Mock(return_value=[]))
    Executor.initialize_from_config(executor, [Mock(kv_cache_layout="LBHNC")])
    config.kv_transfer_config = None
    config.model_config.skip_tokenizer_init = True
    config.scheduler_config.policy = "priority"
    config.scheduler_config.long_prefill_token_threshold = 2 * BLOCK_TOKENS
    config.cache_config.block_size = BLOCK_TOKENS
    cache_config = build_cache_config()
    # One is the null block. In the second step, the long request takes the last two.
    config.cache_config.num_gpu_blocks = cache_config.num_blocks = 6
    scheduler = Scheduler(
        config, cache_config, StructuredOutputManager(config), BLOCK_TOKENS
    )
    long_request = build_request(4)
    urgent_request = build_request(1, cache_salt="urgent")
    for request in [long_request, urgent_request]:
        scheduler.add_request(request)
    run_step()
    # It now precedes a more urgent request among the running ones, as after that one's late arrival.
    long_request.priority = 1
    computed_count = long_request.num_computed_tokens
    run_step()
    assert long_request.num_preemptions == 1
    cached_count = scheduler.kv_cache_manager.get_computed_blocks(long_request)[1]
    assert cached_count == computed_count == 2 * BLOCK_TOKENS
