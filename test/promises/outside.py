"""Runs one recorder in the run's network, but outside its PID namespace, where alone a mount is kept warm.

No process can start one in an outer PID namespace. So the cluster asks `run`, over a socket that then serves as the recorder's input and output."""
import contextlib
import glob
import json
import os
import signal
import socket
import subprocess
import threading


class Recorder:
    """The cluster's end, with as much of a Popen as it uses."""

    def __init__(self, line: socket.socket, command: list[str], env: dict[str, str], log: str) -> None:
        self.line, self.stdin, self.stdout = line, self, line.makefile('rb')
        line.sendall(json.dumps([command, env, log]).encode() + b'\n')

    def close(self) -> None:
        self.line.shutdown(socket.SHUT_WR)

    def wait(self, seconds: float) -> int:
        self.line.settimeout(seconds)
        try:
            return int(self.stdout.readline() or 1)
        except TimeoutError:
            raise subprocess.TimeoutExpired('the recorder outside', seconds) from None

    def send_signal(self, how: int) -> None:
        """It is ended with the run."""


class Starter:
    """The end that `run` has. The recorder gets a mount namespace of its own."""

    def __init__(self, line: socket.socket, cluster: int) -> None:
        self.network: int | None = None
        threading.Thread(target=self.serve, args=[line, cluster], daemon=True).start()

    def serve(self, line: socket.socket, cluster: int) -> None:
        if request := line.makefile('rb').readline():
            command, env, log = json.loads(request)
            network = os.open(f'/proc/{cluster}/ns/net', os.O_RDONLY)  # which keeps its number from being given to another
            if os.path.samefile(network, '/proc/self/ns/net'):
                raise RuntimeError('the cluster has no network of its own')
            self.network = network
            with open(log, 'w') as errors, contextlib.suppress(BrokenPipeError):
                status = subprocess.call(['nsenter', f'--net=/proc/{cluster}/ns/net', 'unshare', '--mount', *command], env=env, stdin=line, stdout=line, stderr=errors)
                line.sendall(b'%d\n' % status)

    def end(self) -> None:
        """Kills what is left in the run's network: the recorder, its mount process and that one's heir."""
        while self.network is not None and (left := [path for path in glob.glob('/proc/[0-9]*/ns/net') if self.has(path)]):
            for path in left:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(path.split('/')[2]), signal.SIGKILL)

    def has(self, namespace: str) -> bool:
        try:
            return os.path.samefile(self.network, namespace)
        except OSError:
            return False
