"""Traces, as the OpenTelemetry collector Rotel receives them over OTLP/HTTP."""

import os
import re
import signal
import socket
import subprocess
from contextlib import contextmanager
from importlib.metadata import distribution

import pytest
from event_streams import list_gateway_urls
from tenant_clients import wait_until
from test_openai import IGNORE_EOS, MODEL, start_cluster

pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")

TRACE_ID, CALLER_SPAN_ID = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"


@contextmanager
def start_collector(log_path):
    """Yields the flag that names it, and its process."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    argv = [
        *(distribution("rotel").locate_file("rotel/rotel-agent"), "start"),
        *("--exporter=blackhole", "--debug-log=traces"),
        "--debug-log-verbosity=detailed",
        *(f"--otlp-http-endpoint={address}", "--otlp-grpc-endpoint=127.0.0.1:0"),
    ]
    with log_path.open("w") as log, subprocess.Popen(argv, stdout=log) as process:
        try:
            wait_until(lambda: "Starting Rotel" in log_path.read_text())
            yield f"--set=gateway.trace_endpoint=http://{address}", process
        finally:
            process.kill()


def read_spans(log_path):
    """Returns the fields and attributes of each span, in the order of their starts."""
    pattern = r"^ *(?:-> )?([\w. ]+?) *: (?:\w+\()?([^)\n]*)"
    texts = re.split(r"^Span #\d+$", log_path.read_text(), flags=re.MULTILINE)[1:]
    spans = [dict(re.findall(pattern, text, re.MULTILINE)) for text in texts]
    return sorted(spans, key=lambda span: int(span.get("Start time", 0)))


def test_a_migrated_answer_continues_the_callers_trace(tmp_path, monkeypatch):
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "100")
    log_path = tmp_path / "collector.log"
    flags = ("--set=gateway.trace_sample_ratio=0", "--restart")
    with (
        start_collector(log_path) as (endpoint, _),
        start_cluster(tmp_path / "cluster", endpoint, *flags) as cluster,
    ):
        create = cluster.client.with_options(max_retries=20).completions.create
        for traceparent in (f"00-{'1' * 32}-{CALLER_SPAN_ID}-00", "invalid"):
            create(model=MODEL, prompt="a", extra_headers={"traceparent": traceparent})
        stream = create(
            model=MODEL,
            prompt="A confidential clause. " * 500,
            max_tokens=100,
            stream=True,
            extra_body=IGNORE_EOS,
            extra_headers={
                "traceparent": f"00-{TRACE_ID}-{CALLER_SPAN_ID}-01",
                "x-request-timeout-ms": "60000",
            },
        )
        next(stream)
        os.kill(cluster.process_ids["decode-0"], signal.SIGKILL)
        *_, last_chunk = stream
        assert last_chunk.choices[0].finish_reason == "length"
        wait_until(lambda: "output_tokens: Int(100)" in log_path.read_text())
        addresses = {node["name"]: node["address"] for node in cluster.processes}

    spans = read_spans(log_path)
    assert {span["Trace ID"] for span in spans} == {TRACE_ID}
    assert "confidential" not in log_path.read_text()
    (root,) = (span for span in spans if span.get("kvfleet.outcome") == "completed")
    assert (root["Name"], root["Parent ID"]) == ("/v1/completions", CALLER_SPAN_ID)
    assert root["kvfleet.request_id"] == stream.response.headers["x-request-id"]
    children = [span for span in spans if span["Parent ID"] == root["ID"]]
    names = " ".join(span["Name"] for span in children if span["Name"] != "fetch")
    attempt = "(plan (reserve )?)+prefill handoff decode"
    assert re.fullmatch(
        f"tokenize {attempt} migration ((plan|reserve|prefill|handoff) )+decode", names
    ), names
    by_name = {span["Name"]: span for span in reversed(children)}
    fetch, decode, migration = (by_name[n] for n in ("fetch", "decode", "migration"))
    assert fetch["kvfleet.source"] == addresses["prefill-0"]
    assert fetch["kvfleet.worker"] == decode["kvfleet.worker"] == addresses["decode-0"]
    assert decode["Status code"] == "STATUS_CODE_ERROR"
    assert migration["Status code"] == "STATUS_CODE_UNSET"
    assert sum(span["Name"] == "fetch" for span in children) >= 2


def test_requests_are_sampled_and_outlive_a_hung_collector(tmp_path, monkeypatch):
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "100")
    monkeypatch.setenv("OTEL_BSP_MAX_QUEUE_SIZE", "16")
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_TIMEOUT", "600000")
    log_path, flag = tmp_path / "collector.log", "--set=gateway.trace_sample_ratio=1"
    with (
        start_collector(log_path) as (endpoint, collector),
        start_cluster(tmp_path / "cluster", endpoint, flag) as cluster,
    ):
        client = cluster.client.with_options(max_retries=20, timeout=30)
        client.completions.create(model=MODEL, prompt="a", max_tokens=1)
        wait_until(lambda: "Name           : /v1/completions" in log_path.read_text())
        collector.send_signal(signal.SIGSTOP)
        for _ in range(20):
            client.completions.create(model=MODEL, prompt="a", max_tokens=1)
    log = (tmp_path / "cluster/logs/gateway-0.log").read_text()
    assert "SpanDroppingStarted" in log


def test_a_resumed_background_response_continues_the_trace(tmp_path, monkeypatch):
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "100")
    monkeypatch.setenv("OTEL_RESOURCE_ATTRIBUTES", "service.name=custom-name")
    log_path = tmp_path / "collector.log"
    flags = ("--set=gateway.trace_sample_ratio=0", "--gateways=2")
    with (
        start_collector(log_path) as (endpoint, _),
        start_cluster(tmp_path / "cluster", endpoint, *flags) as cluster,
    ):
        first = cluster.client.with_options(max_retries=20)
        _, second_url = list_gateway_urls(tmp_path / "cluster")
        second = first.with_options(base_url=f"{second_url}/v1")
        response = first.responses.create(
            model=MODEL,
            input="a",
            background=True,
            max_output_tokens=10_000,
            extra_body=IGNORE_EOS,
        )
        headers = {"traceparent": f"00-{TRACE_ID}-{CALLER_SPAN_ID}-01"}
        with second.responses.retrieve(
            response.id, stream=True, extra_headers=headers
        ) as stream:
            next(event for event in stream if event.type.endswith(".delta"))
            second.responses.cancel(response.id)
        wait_until(lambda: "output_tokens" in log_path.read_text())

    root = next(span for span in read_spans(log_path) if "kvfleet.outcome" in span)
    assert (root["Trace ID"], root["Parent ID"]) == (TRACE_ID, CALLER_SPAN_ID)
    assert "custom-name" in log_path.read_text()
