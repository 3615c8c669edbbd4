"""A `--scheduler-cls` under which the steps of a request with `SLOW_TOKEN` are slow."""

import time
from typing import Any

from vllm.v1.core.sched.scheduler import Scheduler

SLOW_TOKEN = 7777
SLOW_STEP_SECONDS = 0.3


class SlowStepScheduler(Scheduler):
    def schedule(self, *arguments: Any, **options: Any) -> Any:
        if any(SLOW_TOKEN in request.prompt_token_ids for request in self.running):
            time.sleep(SLOW_STEP_SECONDS)
        return super().schedule(*arguments, **options)
