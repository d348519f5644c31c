"""A `tine` that stays running to mount, unmount and sync, since starting one takes longer than any of those."""

import atexit
import base64
import json
import os
import socket
import subprocess
import threading
from collections.abc import Mapping
from pathlib import Path

from ._errors import TineError
from ._types import Json

_STATE = ("Umask:", "Uid:", "Gid:", "Groups:", "Cap", "NoNewPrivs:", "Seccomp")


def _circumstances(program: str, environment: Mapping[str, str]) -> object:
    """What a command would inherit from this thread, and a helper must have too."""
    thread = Path("/proc/thread-self")
    state = [line for line in (thread / "status").read_text(errors="replace").splitlines() if line.startswith(_STATE)]
    places = [os.readlink(thread / link) for link in ("ns/mnt", "ns/net", "ns/user", "ns/pid_for_children", "root")]
    limits = [(thread / name).read_bytes() for name in ("cgroup", "limits")]
    return os.getpid(), program, os.stat(program).st_mtime_ns, environment, state, places, limits


def _pair(kind: socket.SocketKind) -> tuple[socket.socket, socket.socket]:
    """Both ends block, whatever default timeout the program has set."""
    pair = socket.socketpair(type=kind)
    for end in pair:
        end.setblocking(True)
    return pair


class _Helper:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._errands: socket.socket | None = None
        self._circumstances: object = None

    def send(self, program: str, environment: Mapping[str, str], errand: bytes, answer: socket.socket) -> None:
        now = _circumstances(program, environment)
        with self._lock:
            if self._errands and now == self._circumstances:
                try:
                    socket.send_fds(self._errands, [errand], [answer.fileno()])
                except (BrokenPipeError, ConnectionResetError):  # it has left for want of work
                    pass
                else:
                    return
            self._close()
            self._errands, theirs = _pair(socket.SOCK_SEQPACKET)
            with theirs:
                command, silent = [program, "mount-helper"], subprocess.DEVNULL
                process = subprocess.Popen(
                    command, cwd="/", env=environment, stdin=theirs.fileno(), stdout=silent, stderr=silent, start_new_session=True
                )
            threading.Thread(target=process.wait, daemon=True).start()
            self._circumstances = now
            socket.send_fds(self._errands, [errand], [answer.fileno()])

    def _close(self) -> None:
        """The helper ends once it has finished what it has begun."""
        if self._errands:
            self._errands.close()
        self._errands = self._circumstances = None

    def close(self) -> None:
        with self._lock:
            self._close()

    def forget(self) -> None:
        """Is for a child process, in which no thread will let go of the lock."""
        self._lock = threading.Lock()
        self._close()


_helper = _Helper()
os.register_at_fork(after_in_child=_helper.forget)
atexit.register(_helper.close)


def by_helper(program: str, environment: Mapping[str, str], directory: str | os.PathLike[str], errand: Json) -> bool:
    """Has an errand done at a directory. Returns False, with nothing done, if the caller must run the command instead."""
    if not all(map(os.path.isabs, (program, environment.get("TMPDIR", "/"), environment.get("SSL_CERT_FILE", "/")))):
        return False
    place = base64.b64encode(os.fsencode(Path(directory).absolute())).decode()
    ours, theirs = _pair(socket.SOCK_STREAM)
    with ours, ours.makefile("rb") as reader:
        try:
            with theirs:
                _helper.send(program, environment, json.dumps(errand | {"dir": place}).encode(), theirs)
        except OSError:
            return False
        answer = reader.read().decode(errors="replace")
    if answer not in ("", "+."):
        raise TineError(answer[1:] or f"tine: it was killed during a call to {errand['verb']} {os.fsdecode(directory)}")
    return bool(answer)
