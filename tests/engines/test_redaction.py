"""The forms in which the engines log their adapters' options."""

import json
import logging

import pytest
from kvfleet._redaction import redact_api_keys


@pytest.mark.parametrize("key", ["secret", "se'cret", 'se"cret', "se\\cret"])
def test_no_log_record_has_an_api_key(
    caplog: pytest.LogCaptureFixture, key: str
) -> None:
    redact_api_keys()
    options = {"api_key": key, "zone": "east"}
    for value in [options, json.dumps(options), {"extra_config": json.dumps(options)}]:
        caplog.clear()
        logging.getLogger("engine").warning("%s: %s", "options", value)
        assert "east" in caplog.text and "cret" not in caplog.text
