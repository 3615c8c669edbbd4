"""A `--tool-parser-plugin` under which the regular expression `validated PATH` is validated until PATH is deleted."""

import time
from pathlib import Path

from vllm.sampling_params import SamplingParams

verify_parameters = SamplingParams.verify


def verify_parameters_slowly(parameters, *arguments):
    """Each such validation appends one byte to the file."""
    constraint = parameters.structured_outputs
    pattern = (constraint and constraint.regex) or ""
    path = Path(pattern.removeprefix("validated "))
    if pattern.startswith("validated ") and path.exists():
        with path.open("a") as file:
            file.write(".")
        while path.exists():
            time.sleep(0.05)
    verify_parameters(parameters, *arguments)


SamplingParams.verify = verify_parameters_slowly
