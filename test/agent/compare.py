"""Runs groups of the agent's rollout on Tine and on private copies in turn, compares all that they print, and times each step.

scripts/bench-agent sets up the stores and calls this.
"""

import argparse
import difflib
import json
import os
import resource
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import astuple, dataclass
from itertools import repeat
from pathlib import Path
from statistics import median

from places import Copies, Fork, Originals, Place, call
from steps import CHECKPOINT, STEP_BACK, STEPS, Step

READY = "ready"
SANDBOX = Path(__file__).with_name("sandbox")


@dataclass
class Cost:
    """In seconds. The siblings take each step together, so that the servers' time can be put down to it."""

    slowest: float = 0
    servers: float = 0  # CPU for each rollout
    programs: float = 0

    def __add__(self, other: "Cost") -> "Cost":
        return Cost(*(a + b for a, b in zip(astuple(self), astuple(other), strict=True)))


def servers_cpu(roots: Sequence[int]) -> float:
    """The CPU time of those processes and their descendants, ended ones included."""
    parents, ticks = {}, {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            continue
        pid = int(stat.parent.name)
        parents[pid], ticks[pid] = int(fields[1]), sum(map(int, fields[11:15]))

    def counts(pid: int) -> bool:
        return pid in roots or (pid in parents and counts(parents[pid]))

    return sum(used for pid, used in ticks.items() if counts(pid)) / os.sysconf("SC_CLK_TCK")


def programs_cpu() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return used.ru_utime + used.ru_stime


def take(step: Step, place: Place, number: int) -> str:
    if not step.script:
        {READY: place.start, CHECKPOINT: place.checkpoint, STEP_BACK: place.step_back}[step.name]()
        return ""
    env = place.env | {"PATH": os.environ["PATH"], "ROLLOUT": str(number)}
    done = subprocess.run([SANDBOX, place.tree, step.script], env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if done.returncode:
        raise RuntimeError(f"{step.name} failed in {place.tree}:\n{done.stdout[-3000:]}")
    return done.stdout


def run_group(places: Sequence[Place], servers: Sequence[int]) -> tuple[dict[str, Cost], list[str]]:
    """Returns each step's cost, and the lines that the rollouts printed."""
    costs, printed = dict[str, Cost](), list[str]()
    with ThreadPoolExecutor(len(places)) as pool:
        try:
            for step in (Step(READY), *STEPS):
                before = servers_cpu(servers), programs_cpu()
                start = time.monotonic()
                outputs = list(pool.map(take, repeat(step), places, range(len(places))))
                wall = time.monotonic() - start
                cost = Cost(wall, (servers_cpu(servers) - before[0]) / len(places), (programs_cpu() - before[1]) / len(places))
                costs[step.name] = costs.get(step.name, Cost()) + cost
                printed += [f"{step.name}, rollout {n}: {line}" for n, output in enumerate(outputs) for line in output.splitlines()]
        finally:
            pool.shutdown()
            for place in places:
                place.end()
    return costs, printed


def report(copies: list[dict[str, Cost]], forks: list[dict[str, Cost]]) -> None:
    for costs in copies + forks:
        work = sum((cost for name, cost in costs.items() if name not in (CHECKPOINT, STEP_BACK)), Cost())
        costs["all"], costs["all but checkpoints and the step back"] = sum(costs.values(), Cost()), work
    print(f"{'':38}{'SLOWEST OF THE GROUP, S':>26}{'SERVERS, CPU S EACH':>26}{'PROGRAMS, CPU S EACH':>26}")
    print(f"{'STEP':38}" + f"{'COPIES':>10}{'TINE':>8}{'RATIO':>8}" * 3)
    for name in copies[0]:
        line = f"{name:38}"
        for measure in range(3):
            plain, tine = (median(astuple(costs[name])[measure] for costs in side) for side in (copies, forks))
            line += f"{plain:10.2f}{tine:8.2f}" + (f"{tine / plain:8.1f}" if plain >= 0.02 else f"{'-':>8}")
        print(line)
    print("Each round's time in all, copies and Tine:", "; ".join(f"{a['all'].slowest:.1f}, {b['all'].slowest:.1f}" for a, b in zip(copies, forks, strict=True)))


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench-agent")
    parser.add_argument("--siblings", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=3, help="timed, after one that warms the caches")
    # --shared-mounts shows what these programs cost where several mounts may write one branch, and makes nothing faster. It is off because a
    # sandbox has its branch to itself, and mounts it locally. Turn it on to judge a change to default mounts. See journal/local-mounts.md.
    parser.add_argument("--shared-mounts", action="store_true", help="use default mounts, and not local ones")
    for name in ("work", "tree", "server", "template", "stores", "cluster"):
        parser.add_argument(f"--{name}", required=True, help=argparse.SUPPRESS)
    args = parser.parse_args()
    work, stores = Path(args.work), [int(pid) for pid in args.stores.split(",")]
    s3 = {name: os.environ[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION", "AWS_ENDPOINT_URL", "TINE_BUCKET")}
    originals = Originals(Path(args.tree), args.server, args.template, s3)
    flags = [] if args.shared_mounts else ["--local"]

    copies, forks = list[dict[str, Cost]](), list[dict[str, Cost]]()
    with ExitStack() as ending:
        # An attached index names other inodes, so git is shown the tree once, as a task's set-up would.
        prepared = Fork("main", work / "prepared", flags)
        ending.callback(prepared.end)
        prepared.start()
        hook = "" if args.shared_mounts else "git config core.fsmonitor 'tine fsmonitor'; git config core.untrackedCache true; "
        take(Step("prepare", hook + "git status --short; sleep 1.1; git status --short"), prepared, 0)
        prepared.checkpoint()
        # An idle mount keeps the mount process between groups, so that its time can be counted.
        mount_process = json.loads(call("tine", "mount", "--json", prepared.last, work / "idle"))["pid"]
        ending.callback(call, "tine", "unmount", work / "idle")
        for turn in range(args.rounds + 1):
            print(f"round {turn} of {args.rounds}" if turn else "warming up", file=sys.stderr)
            plain, want = run_group([Copies(originals, work / f"copy_{turn}_{n}") for n in range(args.siblings)], stores)
            group = [Fork(prepared.last, work / f"fork_{turn}_{n}", flags) for n in range(args.siblings)]
            tine, got = run_group(group, [*stores, int(args.cluster), mount_process])
            if got != want:
                sys.exit("\n".join(list(difflib.unified_diff(want, got, "private copies", "Tine", lineterm="", n=0))[:60]))
            copies.append(plain)
            forks.append(tine)
    report(copies[1:] or copies, forks[1:] or forks)
    print(f"In each round all {len(want)} lines of output were equal.")


if __name__ == "__main__":
    main()
