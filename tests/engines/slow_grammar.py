"""Values of `--scheduler-cls` under which some grammars compile slowly."""

import os
import time
from pathlib import Path

from vllm.v1.core.sched.scheduler import Scheduler

ENGINE_TIMEOUT_SECONDS = 10
SLOW_PATTERN = "slow [a-z]{3}"
BLOCKED_PATTERN = "blocked [a-z]{3}"
BLOCKER_VARIABLE = "GRAMMAR_BLOCKER_PATH"


class DelayedGrammarScheduler(Scheduler):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        manager = self.structured_output_manager
        create_grammar = manager._create_grammar

        def create_grammar_slowly(request):
            self.delay_compilation(request.sampling_params.structured_outputs.regex)
            return create_grammar(request)

        manager._create_grammar = create_grammar_slowly


class BlockedGrammarScheduler(DelayedGrammarScheduler):
    """The compilation of `BLOCKED_PATTERN` creates a file, and lasts until that is deleted."""

    def delay_compilation(self, pattern):
        if pattern == BLOCKED_PATTERN:
            (path := Path(os.environ[BLOCKER_VARIABLE])).touch()
            while path.exists():
                time.sleep(0.01)


class SlowGrammarScheduler(DelayedGrammarScheduler):
    """The first grammar, and `SLOW_PATTERN`, exceed the engine timeout."""

    _has_used_grammar = False

    def delay_compilation(self, pattern):
        if pattern == SLOW_PATTERN:
            time.sleep(1.5 * ENGINE_TIMEOUT_SECONDS)

    def get_grammar_bitmask(self, scheduler_output):
        """Block the first step with a grammar, as the compilation of its kernel does."""
        bitmask = super().get_grammar_bitmask(scheduler_output)
        if bitmask is not None and not self._has_used_grammar:
            self._has_used_grammar = True
            time.sleep(1.2 * ENGINE_TIMEOUT_SECONDS)
        return bitmask
