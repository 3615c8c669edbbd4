"""The server flags that a worker refuses."""

from unittest.mock import MagicMock

import pytest
from kvfleet.vllm.frontend_settings import describe_settings
from vllm.entrypoints.common.cli_args import FrontendArgs
from vllm.renderers.hf import HfRenderer
from vllm.utils.argparse_utils import FlexibleArgumentParser


@pytest.mark.parametrize(
    "flags",
    [
        "--response-role bot",
        "--lora-modules name=path",
        "--enable-force-include-usage",
        "--middleware a.First --middleware b.Second",
    ],
)
def test_a_flag_that_the_gateway_cannot_apply_is_refused(flags: str) -> None:
    state = MagicMock()
    parser = FrontendArgs.add_cli_args(FlexibleArgumentParser())
    parser.set_defaults(revision=None, tokenizer_revision=None)
    state.args = parser.parse_args(flags.split())
    state.engine_client.renderer = HfRenderer.__new__(HfRenderer)
    state.online_renderer.use_harmony = False
    config = state.vllm_config
    config.diffusion_config, config.parallel_config.data_parallel_size = None, 1
    config.model_config.configure_mock(
        runner_type="generate", skip_tokenizer_init=False
    )
    with pytest.raises(ValueError, match=f"support (a second )?{flags.split()[0]}$"):
        describe_settings(state)
