"""Runs a command so that it is dead once its call has returned, timed out or been cancelled."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any


class Process(subprocess.Popen[Any]):
    def end(self) -> None:
        """Returns once it is dead. Any thread may call this, at any time."""
        self.kill()
        self.wait()


class Bubblewrap(Process):
    """The command runs below a second bwrap, the first process of a PID namespace. Killing the outer one leaves that alive while it sets up.

    So the inner one is killed. The kernel then ends all the others, and only after them that one.
    """

    def __init__(self, args: Sequence[str], shown: tuple[str, bytes], pass_fds: Sequence[int] = (), **options: Any) -> None:
        """`shown` is the path and the contents of a file that exists only inside."""
        told, telling = os.pipe()
        with open(told, "rb") as info:
            with open(telling, "wb"), tempfile.TemporaryFile() as file:
                file.write(shown[1])
                file.seek(0)
                own = ["--info-fd", str(telling), "--perms", "0444", "--file", str(file.fileno()), shown[0]]
                super().__init__([args[0], *own, *args[1:]], pass_fds=[*pass_fds, telling, file.fileno()], **options)
            self._inner: int = json.loads(info.read() or "{}").get("child-pid", 0)  # it says nothing if it fails first
        self._born = _birth(self._inner)

    def end(self) -> None:
        while self._born and _birth(self._inner) == self._born:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._inner, signal.SIGKILL)
            time.sleep(0.001)
        super().end()


def _birth(pid: int) -> bytes | None:
    """When a live process began, which tells it from a later one of its number."""
    try:
        state, *fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if state in b"ZX" else fields[18]


def run(
    kind: type[Process],
    started: Callable[[Process], object] = lambda _: None,
    /,
    *,
    input: Any = None,
    capture_output: bool = False,
    timeout: float | None = None,
    check: bool = False,
    **options: Any,
) -> "subprocess.CompletedProcess[Any]":
    """As `subprocess.run`, which neither gives out its process nor lets it be ended in another way."""
    for stream, piped in ("stdin", input is not None), ("stdout", capture_output), ("stderr", capture_output):
        if piped:
            if options.get(stream) is not None:
                raise ValueError(f"{stream} cannot be used with {'input' if stream == 'stdin' else 'capture_output'}")
            options[stream] = subprocess.PIPE
    with kind(**options) as process:
        try:
            started(process)
            output = process.communicate(input, timeout)
        finally:
            process.end()
    done = subprocess.CompletedProcess(process.args, process.returncode, *output)
    if check:
        done.check_returncode()
    return done
