"""HTTP connections that stop sending once their call is cancelled, and that time out only while no bytes move."""

import http.client
import socket
import sys
import threading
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


class Connection(http.client.HTTPConnection):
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
            super().send(whole[start : start + _PIECE])


class SecureConnection(Connection, http.client.HTTPSConnection):
    pass
