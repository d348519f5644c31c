"""Sends a call to one node after another, until one gives an answer that a retry would not change."""

import contextlib
import http.client
import itertools
import json
import os
import queue
import random
import socket
import ssl
import threading
import time
import weakref
from collections import deque
from collections.abc import Sequence
from decimal import Decimal
from urllib.parse import urlsplit

from ._connection import Connection, SecureConnection
from ._errors import Busy, TineError, Unavailable, from_reply
from ._types import Json

# All in seconds.
_CONNECT = 2.0
_CHECK_AFTER = 0.5  # a call this slow has its node checked, and again each time this passes
_CHECK_TIMEOUT = 5.0
_HEAD_START = 0.3  # that a node's check has over its rivals'
_SHUN = 5.0  # between the checks of a node that has failed


def _number(text: str) -> float | Decimal:
    """Gives a float, unless that would print as another number."""
    exact, rounded = Decimal(text), float(text)
    return rounded if Decimal(repr(rounded)) == exact else exact


class _Node:
    def __init__(self, url: str, tls: ssl.SSLContext | None) -> None:
        self.url = urlsplit(url.strip())
        if self.url.scheme not in ("http", "https") or not self.url.netloc:
            raise ValueError(f"{url!r} is not a node's URL; give http://HOST:PORT, or several separated by commas")
        self.tls = tls
        self.idle: deque[http.client.HTTPConnection] = deque()
        self.process = os.getpid()
        self.shunned_until = 0.0

    def connect(self) -> http.client.HTTPConnection:
        if self.url.scheme == "https":
            return SecureConnection(self.url.netloc, timeout=_CONNECT, context=self.tls)
        return Connection(self.url.netloc, timeout=_CONNECT)

    def post(self, name: str, body: bytes, headers: dict[str, str], rivals: Sequence["_Node"]) -> tuple[int, bytes]:
        """Has no deadline, since a large merge may take minutes. It gives up when the node is unhealthy."""
        if self.process != os.getpid():  # a forked process shares its parent's sockets, and would read others' replies
            self.close()
            self.process = os.getpid()
        try:
            connection = self.idle.pop()
        except IndexError:
            connection = self.connect()
        try:
            connection.request("POST", f"{self.url.path.rstrip('/')}/v1/{name}", body, headers)
            response = self.await_reply(connection, rivals)
            answer = response.status, response.read()
        except BaseException:
            connection.close()
            raise
        self.idle.append(connection)
        return answer

    def await_reply(self, connection: http.client.HTTPConnection, rivals: Sequence["_Node"]) -> http.client.HTTPResponse:
        """A watchdog shuts the socket, and so ends the wait, if the node fails a health check."""
        answered = threading.Event()

        def watch(sock: socket.socket) -> None:
            while not answered.wait(_CHECK_AFTER):
                if not self.keeps_up(rivals) and not answered.is_set():
                    with contextlib.suppress(OSError):
                        sock.shutdown(socket.SHUT_RDWR)
                    return

        connection.sock.settimeout(None)
        threading.Thread(target=watch, args=(connection.sock,), daemon=True).start()
        try:
            return connection.getresponse()
        finally:
            answered.set()
            if connection.sock:
                connection.sock.settimeout(10 * _CONNECT)

    def keeps_up(self, rivals: Sequence["_Node"]) -> bool:
        """False if it fails its check, or a rival passes well before it. During an election no node passes."""
        verdicts: queue.SimpleQueue[bool] = queue.SimpleQueue()
        checked = threading.Event()

        def own() -> None:
            verdicts.put(self.healthy())
            checked.set()

        def outrun(rival: _Node) -> None:
            if not checked.wait(_HEAD_START) and rival.healthy() and not checked.wait(_HEAD_START):
                for other in rivals:
                    other.shunned_until = 0.0 if other is rival else time.monotonic() + _SHUN
                verdicts.put(False)

        threading.Thread(target=own, daemon=True).start()
        for rival in rivals:
            threading.Thread(target=outrun, args=(rival,), daemon=True).start()
        return verdicts.get()

    def shunned(self) -> bool:
        """Holds from a failure until the node passes a check, so that no call has to find out whether it is still silent."""
        if not self.shunned_until:
            return False
        if time.monotonic() >= self.shunned_until:
            self.shunned_until = time.monotonic() + _SHUN
            threading.Thread(target=self.readmit, daemon=True).start()
        return True

    def readmit(self) -> None:
        if self.healthy():
            self.shunned_until = 0.0

    def healthy(self) -> bool:
        with contextlib.closing(self.connect()) as connection, contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", f"{self.url.path.rstrip('/')}/healthz")
            connection.sock.settimeout(_CHECK_TIMEOUT)
            return connection.getresponse().status == http.client.OK
        return False

    def close(self) -> None:
        idle, self.idle = self.idle, deque()
        for connection in idle:
            connection.close()


class Transport:
    def __init__(self, url: str, token: str, retry_for: float, tls: ssl.SSLContext | None) -> None:
        self._nodes = [_Node(part, tls) for part in url.split(",")]
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._retry_for = retry_for
        # An unclosed socket warns on whichever thread drops it, and the warning imports a module: a process that is forked
        # just then inherits that import's lock, and hangs on its own first warning.
        for node in self._nodes:
            weakref.finalize(self, node.close)

    def call(self, name: str, request: Json) -> Json:
        body = json.dumps({k: v for k, v in request.items() if v is not None}).encode()
        failing: float | None = None
        unknown: TineError | None = None
        last: TineError
        for attempt in itertools.count():
            untried = random.sample(self._nodes, len(self._nodes))
            pause = 0.0
            while untried and not pause:
                untried.sort(key=_Node.shunned)
                node = untried.pop(0)
                try:
                    return self._attempt(node, name, body)
                except Unavailable as error:
                    node.shunned_until = time.monotonic() + _SHUN
                    node.close()
                    last = unknown = error
                except Busy as error:
                    last = unknown or error
                    pause = (error.retry_after or 0) * random.uniform(1, 1.5)  # every node would say the same
            failing = failing or time.monotonic()
            if time.monotonic() - failing + pause >= self._retry_for:
                break
            time.sleep(pause + random.uniform(0.5, 1) * min(0.01 * 2 ** min(attempt, 7), 1))
        raise last

    def _attempt(self, node: _Node, name: str, body: bytes) -> Json:
        turn = self._nodes.index(node)
        rivals = (self._nodes[turn + 1 :] + self._nodes[:turn])[:2]
        try:
            status, answer = node.post(name, body, self._headers, rivals)
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, http.client.HTTPException) as error:
            raise Unavailable(f"{node.url.netloc}: {error}; check that the cluster is running and TINE_URL is right") from error
        try:
            reply: Json = json.loads(answer, parse_float=_number)
            if status != http.client.OK:
                raise from_reply(reply["code"], reply["message"], reply.get("retry_after"))
        except (ValueError, KeyError, TypeError):
            kind = Unavailable if status >= http.client.INTERNAL_SERVER_ERROR else TineError
            raise kind(f"{node.url.netloc} answered {status}, and not as a Tine node would; check TINE_URL") from None
        return reply

    def close(self) -> None:
        for node in self._nodes:
            node.close()
