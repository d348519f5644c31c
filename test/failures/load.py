"""The clients: fair rollouts, each read of which the benchmark checks against its model, and the recorders of test/promises."""

import argparse
import datetime
import json
import re
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from servers import DATA, Cluster

KINDS = {"main's rows": "main row", "rows": "row|connect", "files": "(main )?file|mount", "objects": "(main )?object", "forks": "fork"}


@dataclass
class Call:
    kind: str | None
    start: float
    end: float
    host: str = ""  # to which its branch was forked


def kind_of(name: str) -> str | None:
    return next((kind for kind, pattern in KINDS.items() if re.match(pattern, name)), None)


class Bench:
    def __init__(self, cluster: Cluster, options: argparse.Namespace, part: int, start: int, flags: list[str]) -> None:
        self.stem, self.start = cluster.keep / f"bench{part}", start
        flags = flags + ["--part", f"{part}/2", "--main-rate", str(options.main_rate), "--trace", f"{self.stem}.trace", *DATA]
        flags += ["--start-at", datetime.datetime.fromtimestamp(start, datetime.UTC).isoformat()] + ["--mount"] * options.mount
        most = max(2 * options.residents * options.servers * options.cores_each, 256)
        with open(f"{self.stem}.json", "w") as out, open(f"{self.stem}.log", "w") as log:
            command = ["tine", "bench", "--fair", "--json", "--sample", "1s", "--live", str(most), *flags]
            self.process = subprocess.Popen(command, stdout=out, stderr=log, env=cluster.env)

    def result(self) -> Any:
        self.process.wait(150)
        if not Path(f"{self.stem}.json").stat().st_size:
            sys.exit("the benchmark gave no result: " + Path(f"{self.stem}.log").read_text()[-600:])
        return json.loads(Path(f"{self.stem}.json").read_text())

    def worst_calls(self) -> list[Call]:
        """Returns each second's longest call of each kind. It ended up to a second before it seems to."""
        ends = [(self.start + s["seconds"], w) for s in self.result()["samples"] for w in s["waits"]]
        return [Call(kind_of(w["name"]), end - w["max_ms"] / 1000, end) for end, w in ends]

    def lives(self) -> list[Any]:
        return [json.loads(line) for line in Path(f"{self.stem}.trace").read_text().splitlines()]

    def hosts_since(self, then: float) -> list[str]:
        """Returns the host of each rollout that has been forked since."""
        return [life["host"] for life in self.lives() if datetime.datetime.fromisoformat(life["due"]).timestamp() > then]

    def slow_calls(self) -> list[Call]:
        """Returns those of rollouts, exactly."""
        calls = []
        for life in self.lives():
            for call in life.get("slow", []):
                end = datetime.datetime.fromisoformat(call["end"]).timestamp()
                calls.append(Call(kind_of(call["name"]), end - call["ms"] / 1000, end, life["host"]))
        return calls

    def calls_between(self, start: float, end: float) -> int:
        return sum(w["count"] for s in self.result()["samples"] if start < self.start + s["seconds"] <= end for w in s["waits"])


class Load:
    """Residents all start in the first seconds and stay, and quick rollouts keep coming, of which one in eight is merged."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        cores, self.start = options.servers * options.cores_each, int(time.time()) + 6
        residents = ["--rate", str(options.residents * cores * 3600 / 25), "--duration", "24.9s", "--think", "17.5s", "--burst", "16"]
        quick = ["--rate", str(options.rate * cores), "--duration", "1h", "--think", "500ms", "--merge-every", "8"]
        self.benches = [
            Bench(cluster, options, 1, self.start, residents),
            Bench(cluster, options, 2, self.start, [*quick, "--burst", "4", "--group", "4"]),
        ]

    def stop(self) -> None:
        for bench in self.benches:
            bench.process.send_signal(signal.SIGINT)


class Record:
    """What test/promises' clients sent and got back, in the form that its judge reads."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.program, self.epoch = cluster, f"{options.inside}/record", time.time()
        work = options.record.split(",")
        doors = {f"{m.address}:7402": m.name for m in cluster.servers}
        self.events: list[dict[str, Any]] = [{"k": "plan", "s": 0, "work": work, "cores": options.servers, "doors": doors}]
        self.recorders = [self.recorder(each) for each in work]
        for recorder in self.recorders:  # each prints a line once it is at work, and stops when its input is closed
            assert recorder.stdout
            recorder.stdout.readline()
        self.events.append({"k": "at work", "s": time.time() - self.epoch})

    def recorder(self, work: str) -> "subprocess.Popen[bytes]":
        stem = self.cluster.keep / work
        command = [self.program, "-work", work, "-seed", work, "-epoch", str(self.epoch), "-dir", str(self.cluster.disks)]
        with open(f"{stem}.log", "w") as log:
            pipe = subprocess.PIPE
            return subprocess.Popen([*command, "-out", f"{stem}.jsonl"], env=self.cluster.env, stdin=pipe, stdout=pipe, stderr=log)

    def judge(self, victim: str, struck: float) -> bool:
        """The machine never returns, so its loss excuses errors from then on. It excuses no wrong answer."""
        for recorder in self.recorders:
            recorder.communicate(timeout=300)
        self.recorder("end").communicate(timeout=300)
        end = time.time() - self.epoch
        fault = {"k": "fault", "fault": "vanish:both", "on": victim, "s": struck - self.epoch, "e": end, "healed": end, "load": 0}
        events = [*self.events, fault, {"k": "finished", "s": end}]
        (self.cluster.keep / "cluster.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
        check = [sys.executable, str(Path(__file__).parents[1] / "promises/check.py"), str(self.cluster.keep)]
        verdict = subprocess.run(check, capture_output=True, text=True, check=False)
        (self.cluster.keep / "verdict.txt").write_text(verdict.stdout + verdict.stderr)
        print(*re.findall(r"(?m)^(?:BROKEN|All promises).*", verdict.stdout), verdict.stderr, sep="\n")
        return verdict.returncode == 0
