"""Removes the option `api_key` from the log, to which the engines write their adapters' options."""

import functools
import logging
import re
from contextlib import suppress
from typing import Any

# An entry of a dictionary's `repr` or of JSON, which may itself be in a string's `repr`.
_API_KEY = re.compile(
    r"""(["']api_key\\*["']\s*:\s*(\\*["'])).{0,1024}?\2(?=\s*[,}])"""
)


@functools.cache
def redact_api_keys() -> None:
    """A filter would need each engine's loggers, which the engines replace as they start."""
    create_record = logging.getLogRecordFactory()

    def create_redacted_record(*args: Any, **kwargs: Any) -> logging.LogRecord:
        record = create_record(*args, **kwargs)
        # A handler reports arguments that do not match the format, and the caller must not raise.
        with suppress(Exception):
            message, count = _API_KEY.subn(r"\1***\2", record.getMessage())
            if count:
                record.msg, record.args = message, ()
        return record

    logging.setLogRecordFactory(create_redacted_record)
