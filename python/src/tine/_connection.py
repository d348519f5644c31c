"""HTTP connections that stop sending once their call is cancelled or too old, and that time out only while no bytes move."""

import http.client
import socket
import sys
import threading
import time
from concurrent.futures import CancelledError
from contextvars import ContextVar
from typing import Any

_PIECE = 64 << 10
_TCP_NOTSENT_LOWAT = 25  # which some builds of Python do not name

cancellation: ContextVar[threading.Event | None] = ContextVar("cancellation", default=None)
"""Is set once nobody awaits the call that this thread is making."""


def stop_if_cancelled() -> None:
    if (cancelled := cancellation.get()) and cancelled.is_set():
        raise CancelledError


class TooLate(Exception):
    """A node may have forgotten an earlier attempt at the change, and would make it again."""


class Repeats:
    """Bounds the time in which a change is sent again, from when an attempt first went out whole."""

    LIMIT = 180.0  # seconds; a node remembers the change's id for 300

    def __init__(self) -> None:
        self._first: tuple[float, float] | None = None

    def note(self, sent: tuple[float, float]) -> None:
        self._first = self._first or sent

    def check(self, now: tuple[float, float]) -> None:
        if self._first and max(now[0] - self._first[0], now[1] - self._first[1]) > self.LIMIT:
            raise TooLate


def _clocks() -> tuple[float, float]:
    """One stops while the machine is suspended, and the other can be set back."""
    return time.monotonic(), time.time()


class Connection(http.client.HTTPConnection):
    def __init__(self, host: str, *, repeats: Repeats | None = None, **options: Any) -> None:
        super().__init__(host, **options)
        self._repeats, self._sent = repeats, _clocks()

    def connect(self) -> None:
        stop_if_cancelled()
        super().connect()
        if sys.platform == "linux":  # or the wait for the reply would begin with megabytes still to be sent
            self.sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _PIECE)

    def send(self, data: Any) -> None:
        """The socket's timeout is for a whole `sendall`, so each gets one piece."""
        if self.sock is None:
            self.connect()
        whole = memoryview(data)
        for start in range(0, len(whole), _PIECE):
            stop_if_cancelled()
            self._sent = _clocks()
            if self._repeats:
                self._repeats.check(self._sent)
            super().send(whole[start : start + _PIECE])

    def getresponse(self) -> http.client.HTTPResponse:
        if self._repeats:
            self._repeats.note(self._sent)
        return super().getresponse()


class SecureConnection(Connection, http.client.HTTPSConnection):
    pass
