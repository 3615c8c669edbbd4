"""A `--scheduler-cls` under which the first grammar, and one regular expression, exceed the engine timeout."""

import time

from vllm.v1.core.sched.scheduler import Scheduler

ENGINE_TIMEOUT_SECONDS = 10
SLOW_PATTERN = "slow [a-z]{3}"


class SlowGrammarScheduler(Scheduler):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        manager = self.structured_output_manager
        create_grammar = manager._create_grammar

        def create_grammar_slowly(request):
            if request.sampling_params.structured_outputs.regex == SLOW_PATTERN:
                time.sleep(1.5 * ENGINE_TIMEOUT_SECONDS)
            return create_grammar(request)

        manager._create_grammar = create_grammar_slowly
        self._has_used_grammar = False

    def get_grammar_bitmask(self, scheduler_output):
        """Block the first step with a grammar, as the compilation of its kernel does."""
        bitmask = super().get_grammar_bitmask(scheduler_output)
        if bitmask is not None and not self._has_used_grammar:
            self._has_used_grammar = True
            time.sleep(1.2 * ENGINE_TIMEOUT_SECONDS)
        return bitmask
