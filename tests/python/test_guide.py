"""Runs the code of docs/guide.md."""

import json
import re

from test_openai import BLOCK_TOKENS, REPOSITORY, start_cluster


def test_the_guide_uploads_asks_resumes_and_deletes(tmp_path):
    text = (REPOSITORY / "docs/guide.md").read_text()
    code = "".join(re.findall(r"```python\n(.*?)```", text, re.DOTALL))
    with start_cluster(tmp_path, "--gateways", "2"):
        urls = json.loads((tmp_path / "cluster.json").read_text())["gateway_urls"]
        code = re.sub(r"http://127.0.0.1:800(\d)", lambda url: urls[int(url[1])], code)
        exec(code, variables := {})  # noqa: S102

    upload, events = variables["upload"], variables["events"]
    assert upload.usage.output_tokens == 0
    cached_count = variables["answer"].usage.input_tokens_details.cached_tokens
    assert cached_count > upload.usage.input_tokens - 2 * BLOCK_TOKENS
    assert [event.sequence_number for event in events] == list(range(len(events)))
    assert events[-1].response.output_text
    paths = (tmp_path / "responses").rglob("resp_*")
    assert {path.stat().st_size for path in paths if "claim" not in path.suffix} == {0}
