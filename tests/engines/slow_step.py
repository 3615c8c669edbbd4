"""A `--scheduler-cls` under which one step of one answer exceeds the gateway's progress timeout."""

import time

from vllm.v1.core.sched.scheduler import Scheduler

SLOW_SEED = 99
# The progress timeout is 20 times this.
TOKEN_INTERVAL_TARGET_MILLISECONDS = 400


class SlowStepScheduler(Scheduler):
    _has_slept = False

    def schedule(self, *arguments, **options):
        if not self._has_slept and any(
            request.sampling_params.seed == SLOW_SEED and request.num_output_tokens >= 8
            for request in self.running
        ):
            self._has_slept = True
            time.sleep(30 * TOKEN_INTERVAL_TARGET_MILLISECONDS / 1000)
        return super().schedule(*arguments, **options)
