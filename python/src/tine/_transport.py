"""Sends a call to one node after another, until one gives an answer that a retry would not change."""

import contextlib
import http.client
import itertools
import json
import random
import socket
import ssl
import threading
import time
from collections import deque
from urllib.parse import urlsplit

from ._errors import Busy, TineError, Unavailable, from_reply
from ._types import Json

_SILENCE = 2.0  # seconds before a slow call's node has its health checked, and for that check
_SHUN = 5.0  # seconds for which a node that failed is tried last


class _Node:
    def __init__(self, url: str, tls: ssl.SSLContext | None) -> None:
        self.url = urlsplit(url.strip())
        if self.url.scheme not in ("http", "https") or not self.url.netloc:
            raise ValueError(f"{url!r} is not a node's URL; give http://HOST:PORT, or several separated by commas")
        self.tls = tls
        self.idle: deque[http.client.HTTPConnection] = deque()
        self.shunned_until = 0.0

    def connect(self) -> http.client.HTTPConnection:
        if self.url.scheme == "https":
            return http.client.HTTPSConnection(self.url.netloc, timeout=_SILENCE, context=self.tls)
        return http.client.HTTPConnection(self.url.netloc, timeout=_SILENCE)

    def post(self, name: str, body: bytes, headers: dict[str, str]) -> tuple[int, bytes]:
        """Has no deadline, since a large merge may take minutes. It gives up when the node is unhealthy."""
        try:
            connection = self.idle.pop()
        except IndexError:
            connection = self.connect()
        try:
            connection.request("POST", f"{self.url.path.rstrip('/')}/v1/{name}", body, headers)
            response = self.await_reply(connection)
            answer = response.status, response.read()
        except BaseException:
            connection.close()
            raise
        self.idle.append(connection)
        return answer

    def await_reply(self, connection: http.client.HTTPConnection) -> http.client.HTTPResponse:
        """A watchdog shuts the socket, and so ends the wait, if the node fails a health check."""
        answered = threading.Event()

        def watch(sock: socket.socket) -> None:
            try:
                while not answered.wait(_SILENCE):
                    self.check_health()
            except (OSError, http.client.HTTPException):
                with contextlib.suppress(OSError):
                    sock.shutdown(socket.SHUT_RDWR)

        connection.sock.settimeout(None)
        threading.Thread(target=watch, args=(connection.sock,), daemon=True).start()
        try:
            return connection.getresponse()
        finally:
            answered.set()
            if connection.sock:
                connection.sock.settimeout(10 * _SILENCE)

    def check_health(self) -> None:
        connection = self.connect()
        try:
            connection.request("GET", f"{self.url.path.rstrip('/')}/healthz")
            if connection.getresponse().status != http.client.OK:
                raise ConnectionError("the node is unhealthy")
        finally:
            connection.close()

    def close(self) -> None:
        idle, self.idle = self.idle, deque()
        for connection in idle:
            connection.close()


class Transport:
    def __init__(self, url: str, token: str, retry_for: float, tls: ssl.SSLContext | None) -> None:
        self._nodes = [_Node(part, tls) for part in url.split(",")]
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._retry_for = retry_for

    def call(self, name: str, request: Json) -> Json:
        body = json.dumps({k: v for k, v in request.items() if v is not None}).encode()
        failing: float | None = None
        unknown: TineError | None = None
        last: TineError
        for attempt in itertools.count():
            for node in sorted(self._nodes, key=lambda n: (n.shunned_until > time.monotonic(), random.random())):
                try:
                    return self._attempt(node, name, body)
                except Unavailable as error:
                    node.shunned_until = time.monotonic() + _SHUN
                    node.close()
                    last = unknown = error
                except Busy as error:
                    last = unknown or error
            failing = failing or time.monotonic()
            if time.monotonic() - failing >= self._retry_for:
                break
            time.sleep(random.uniform(0.5, 1) * min(0.01 * 2 ** min(attempt, 7), 1))
        raise last

    def _attempt(self, node: _Node, name: str, body: bytes) -> Json:
        try:
            status, answer = node.post(name, body, self._headers)
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, http.client.HTTPException) as error:
            raise Unavailable(f"{node.url.netloc}: {error}; check that the cluster is running and TINE_URL is right") from error
        try:
            reply: Json = json.loads(answer)
            if status != http.client.OK:
                raise from_reply(reply["code"], reply["message"])
        except (ValueError, KeyError, TypeError):
            kind = Unavailable if status >= http.client.INTERNAL_SERVER_ERROR else TineError
            raise kind(f"{node.url.netloc} answered {status}, and not as a Tine node would; check TINE_URL") from None
        return reply

    def close(self) -> None:
        for node in self._nodes:
            node.close()
