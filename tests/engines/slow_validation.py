"""A `--tool-parser-plugin` under which the validation of some regular expressions exceeds the engine timeout."""

import time

from slow_grammar import ENGINE_TIMEOUT_SECONDS
from vllm.sampling_params import SamplingParams

verify_parameters = SamplingParams.verify


def verify_parameters_slowly(parameters, *arguments):
    constraint = parameters.structured_outputs
    if constraint is not None and (constraint.regex or "").startswith("validated "):
        time.sleep(1.5 * ENGINE_TIMEOUT_SECONDS)
    verify_parameters(parameters, *arguments)


SamplingParams.verify = verify_parameters_slowly
