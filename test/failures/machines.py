"""A machine is a network namespace on one bridge, with cores of its own."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
CLIENTS = "10.77.0.254"
SILENCE = """table ip cut {
    chain heard { type filter hook input priority 0; policy drop; }
    chain said { type filter hook output priority 0; policy drop; }
}
"""
NEIGHBOUR = """
import sys, time
left = float(sys.argv[1])
while True:
    until = time.thread_time() + 0.012 * (1 - left)
    while time.thread_time() < until:
        pass
    time.sleep(0.012 * left)
"""


def sh(*command: str, **options: Any) -> str:
    done = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    if done.returncode:
        raise RuntimeError(f"{command[0]}: {done.stderr[-400:]}")
    return str(done.stdout)


def patiently(step: Callable[[], T]) -> T:
    deadline = time.time() + 240
    while True:
        try:
            return step()
        except (RuntimeError, subprocess.TimeoutExpired):
            if time.time() > deadline:
                raise
            time.sleep(0.25)


def lay_network() -> None:
    sh("ip", "-batch", "-", input=f"link set lo up\nlink add name lan up type bridge\naddress add {CLIENTS}/24 dev lan\n")


def pids() -> Iterator[int]:
    return map(int, filter(str.isdigit, os.listdir("/proc")))


def outrank(pid: int, by: int) -> None:
    """Where the kernel shares cores out among sessions, as it does among services, it is the session's nice value that counts."""
    with contextlib.suppress(FileNotFoundError):
        Path(f"/proc/{pid}/autogroup").write_text(str(-by))


class Machine:
    def __init__(self, name: str, number: int, cores: list[int]) -> None:
        self.name, self.address, self.cores = name, f"10.77.0.{number}", cores
        self.parts: dict[str, int] = {}  # the pid of each of its servers
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        self.net = f"/proc/{holder}/ns/net"
        while os.readlink(self.net) == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        sh("ip", "link", "add", "name", "to-" + name, "master", "lan", "up", "type", "veth", "peer", "name", "eth0", "netns", str(holder))
        self.sh("ip", "-batch", "-", input=f"link set lo up\naddress add {self.address}/24 dev eth0\nlink set eth0 up\n")

    def sh(self, *command: str, input: str) -> None:
        sh("nsenter", "--net=" + self.net, *command, input=input)

    def start(self, part: str, command: list[str], priority: int, **options: Any) -> None:
        pinned = ["nsenter", "--net=" + self.net, "taskset", "-c", ",".join(map(str, self.cores)), "nice", "-n", str(-priority)]
        self.parts[part] = subprocess.Popen(pinned + command, start_new_session=True, **options).pid
        outrank(self.parts[part], priority)

    def vanish(self) -> None:
        """A dead machine resets no connection."""
        self.sh("nft", "-f", "-", input=SILENCE)
        net, holder = os.readlink(self.net), int(self.net.split("/")[2])
        for _ in range(5):  # again, for children that were being born
            for pid in pids():
                with contextlib.suppress(OSError):
                    if pid != holder and os.readlink(f"/proc/{pid}/ns/net") == net:
                        os.kill(pid, signal.SIGKILL)

    def slow_to(self, left: float) -> None:
        """A neighbour that outranks everything takes the rest of each core."""
        for core in self.cores:
            command = ["taskset", "-c", str(core), "nice", "-n", "-39", sys.executable, "-c", NEIGHBOUR, str(left)]
            outrank(subprocess.Popen(command, start_new_session=True).pid, 20)


def cpu_seconds(machines: list[Machine]) -> dict[str, float]:
    """Returns what each machine's servers and their descendants have used, for each of its cores."""
    own: dict[int, float] = defaultdict(float)
    children = defaultdict(list)
    for pid in pids():
        with contextlib.suppress(OSError, IndexError):
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            own[pid] = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
            children[int(fields[1])].append(pid)

    def tree(pid: int) -> float:
        return own[pid] + sum(map(tree, children[pid]))

    return {m.name: sum(map(tree, m.parts.values())) / len(m.cores) for m in machines}
