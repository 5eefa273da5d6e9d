"""Plain HTTP to a cluster's nodes."""

import socket
import ssl
import zlib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import cache
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from urllib.parse import urlsplit

from audit.binary import OBSERVATIONS_TYPE

NO_REPLY = 0
KEEPALIVE_S = 5
GZIP_FORMAT = 16 + zlib.MAX_WBITS
BROKEN = (OSError, HTTPException)


@dataclass(frozen=True)
class Api:
    """Nodes are numbered from 0 here, in the order of `urls`."""

    urls: tuple[str, ...]
    token: str
    ca_file: str | None = None
    compress_updates: bool = False

    @contextmanager
    def open(
        self, node: int, path: str, timeout_s: float, body: bytes | None = None, gzip: bool = False, method: str = ""
    ) -> Iterator[HTTPResponse]:
        headers = {"Authorization": f"Bearer {self.token}", "Accept-Encoding": "gzip" if gzip else "identity"}
        if body and not body.startswith(b"{"):
            headers["Content-Type"] = OBSERVATIONS_TYPE
        with closing(self.connect(node, timeout_s)) as connection:
            connection.request(method or ("GET" if body is None else "POST"), path, body, headers)
            _keep_alive(connection.sock)
            with connection.getresponse() as response:
                yield response

    def ask(self, node: int, path: str, timeout_s: float, body: bytes | None = None, method: str = "") -> tuple[int, bytes]:
        try:
            with self.open(node, path, timeout_s, body, method=method) as response:
                return response.status, response.read()
        except BROKEN:
            return NO_REPLY, b""

    def connect(self, node: int, timeout_s: float) -> HTTPConnection:
        address = urlsplit(self.urls[node % len(self.urls)])
        if address.scheme == "http":
            return HTTPConnection(address.netloc, timeout=timeout_s)
        return HTTPSConnection(address.netloc, timeout=timeout_s, context=_trusting(self.ca_file))


@cache
def _trusting(ca_file: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


def _keep_alive(link: socket.socket) -> None:
    """A machine that loses power closes nothing, so a reader would wait on. A frozen node's kernel still answers."""
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_S)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_S)


def frames(response: HTTPResponse) -> Iterator[bytes]:
    """The whole frames of an endless binary reply, each less its length."""
    while response.status == 200:
        length = int.from_bytes(response.read(4), "little")
        frame = response.read(length)
        if not frame or len(frame) < length:
            return
        yield frame


def line_blocks(response: HTTPResponse) -> Iterator[list[bytes]]:
    """The whole lines of an endless reply, as many at a time as have arrived."""
    rest = b""
    # Data that cannot be inflated raises zlib.error, which is not in BROKEN, and so fails the audit.
    gzip = zlib.decompressobj(GZIP_FORMAT) if response.getheader("Content-Encoding") == "gzip" else None
    while block := response.read1(1 << 20):
        *lines, rest = (rest + (gzip.decompress(block) if gzip else block)).split(b"\n")
        yield lines
