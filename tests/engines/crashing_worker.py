"""A `--worker-cls` that raises in a request's first step, as vLLM's GPU runner does at its limits."""

from vllm.v1.worker.cpu_worker import CPUWorker

FATAL_TOKEN = 7777
# Its exception is like that of a faulty device.
DEVICE_FAULT_TOKEN = 7778


class CrashingWorker(CPUWorker):
    def execute_model(self, scheduler_output):
        for request in scheduler_output.scheduled_new_reqs:
            if FATAL_TOKEN in request.prompt_token_ids:
                raise ValueError(f"the prompt has the token {FATAL_TOKEN}")
            if DEVICE_FAULT_TOKEN in request.prompt_token_ids:
                raise RuntimeError("device-side assert triggered")
        return super().execute_model(scheduler_output)
