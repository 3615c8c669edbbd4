"""The server flags that a worker refuses, and the check of a server's digest."""

import asyncio
from unittest.mock import MagicMock

import httpx
import pytest
from fastapi import FastAPI
from kvfleet.vllm import frontend
from kvfleet.vllm.frontend_settings import describe_settings
from vllm.entrypoints.common.cli_args import FrontendArgs
from vllm.renderers.hf import HfRenderer
from vllm.utils.argparse_utils import FlexibleArgumentParser


@pytest.mark.parametrize(
    "flags",
    [
        "--response-role bot",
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


def test_a_completion_can_be_the_first_request_of_an_api_server(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def describe_server(state):
        await asyncio.sleep(0.01)
        return {"digest": "expected"}

    async def generate_steps(state, token_ids):
        yield {"tokens": token_ids}

    async def send_completions() -> list[int]:
        server = FastAPI()
        server.post("/{digest}")(frontend._handle_completion)
        transport = httpx.ASGITransport(server)
        async with (
            asyncio.timeout(30),
            httpx.AsyncClient(transport=transport, base_url="http://engine") as client,
        ):
            return [
                (await client.post(path, json={"token_ids": [1]})).status_code
                for path in ("/expected", "/other")
            ]

    monkeypatch.setattr(frontend, "_describe_server", describe_server)
    monkeypatch.setattr(frontend, "_generate_steps", generate_steps)
    assert asyncio.run(send_completions()) == [200, 404]
