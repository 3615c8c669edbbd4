"""An S3 bucket in memory, whose writes a test can delay, reject or repeat."""

import re
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

import pytest

STORE_FLAG = "--set=gateway.response_store=s3://bucket"


@dataclass
class Write:
    key: str
    content: bytes
    is_exclusive: bool
    expected_etag: str | None


class Bucket:
    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.lock = threading.Lock()
        # Returns the status of a PUT.
        self.handle_write: Callable[[Write], int] = self.apply_write

    def apply_write(self, write: Write) -> int:
        with self.lock:
            if write.is_exclusive and write.key in self.objects:
                return 412
            if write.expected_etag not in (
                None,
                str(hash(self.objects.get(write.key))),
            ):
                return 412
            self.objects[write.key] = write.content
            return 200

    def find_objects(self, pattern: str) -> dict[str, bytes]:
        objects = self.objects.copy().items()
        return {key: content for key, content in objects if re.search(pattern, key)}

    def format_listing(self, query: dict[str, str]) -> str:
        prefix, entries = query.get("prefix", ""), {}
        for key, content in sorted(self.find_objects(f"^{re.escape(prefix)}").items()):
            if "delimiter" in query and (end := key.find("/", len(prefix)) + 1):
                entry = f"<CommonPrefixes><Prefix>{key[:end]}</Prefix></CommonPrefixes>"
            else:
                entry = (
                    f"<Contents><Key>{key}</Key><Size>{len(content)}</Size>"
                    f"<ETag>{hash(content)}</ETag>"
                    "<LastModified>2100-01-01T00:00:00Z</LastModified></Contents>"
                )
            entries[entry] = None
        return f"<ListBucketResult>{''.join(sorted(entries))}</ListBucketResult>"


class BucketHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self) -> None:
        bucket, target = self.server.bucket, urlsplit(self.path)
        key = unquote(target.path).removeprefix("/bucket").lstrip("/")
        byte_count = int(self.headers.get("content-length", 0))
        if len(body := self.rfile.read(byte_count)) < byte_count:
            return
        status, content = 200, b""
        if self.command == "PUT":
            is_exclusive = "if-none-match" in self.headers
            write = Write(key, body, is_exclusive, self.headers.get("if-match"))
            status = bucket.handle_write(write)
        elif self.command in ("POST", "DELETE"):
            keys = re.findall("<Key>(.*?)</Key>", body.decode()) or [key]
            for key in keys:
                bucket.objects.pop(key, None)
            entries = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
            content = f"<DeleteResult>{entries}</DeleteResult>".encode()
        elif not key:
            content = bucket.format_listing(dict(parse_qsl(target.query))).encode()
        elif (content := bucket.objects.get(key)) is None:
            status, content = 404, b"<Error><Code>NoSuchKey</Code></Error>"
        self.send_response_only(status)
        self.send_header("content-length", str(len(content)))
        self.send_header("etag", str(hash(content)))
        self.send_header("last-modified", formatdate(usegmt=True))
        self.end_headers()
        self.wfile.write(content * (self.command != "HEAD"))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()


class BucketServer(ThreadingHTTPServer):
    request_queue_size = 128


@contextmanager
def serve_bucket() -> Iterator[Bucket]:
    """Sets the environment from which gateways with `STORE_FLAG` learn the endpoint."""
    with (
        BucketServer(("127.0.0.1", 0), BucketHandler) as server,
        pytest.MonkeyPatch.context() as patch,
    ):
        server.bucket = Bucket()
        patch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        patch.setenv("AWS_ALLOW_HTTP", "true")
        patch.setenv("AWS_ACCESS_KEY_ID", "unused")
        patch.setenv("AWS_SECRET_ACCESS_KEY", "unused")
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server.bucket
        finally:
            server.shutdown()
