"""A `--worker-cls` that raises in a request's first step, as vLLM's GPU runner does at its limits."""

import time

from vllm.v1.worker.cpu_worker import CPUWorker

FATAL_TOKEN = 7777
# Its exception is like that of a faulty device.
DEVICE_FAULT_TOKEN = 7778
SAMPLER_FAULT_TOKEN = 7779


def raise_sampler_error(_):
    # Meanwhile the connector saves the step's blocks.
    time.sleep(1)
    raise ValueError(f"the prompt has the token {SAMPLER_FAULT_TOKEN}")


class CrashingWorker(CPUWorker):
    def execute_model(self, scheduler_output):
        for request in scheduler_output.scheduled_new_reqs:
            if FATAL_TOKEN in request.prompt_token_ids:
                raise ValueError(f"the prompt has the token {FATAL_TOKEN}")
            if DEVICE_FAULT_TOKEN in request.prompt_token_ids:
                raise RuntimeError("device-side assert triggered")
            if SAMPLER_FAULT_TOKEN in request.prompt_token_ids:
                self.model_runner.sample_tokens = raise_sampler_error
        return super().execute_model(scheduler_output)
