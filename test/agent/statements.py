"""Runs statements/steps.sql in forks and on plain copies by turns, and fails unless they answer alike. See scripts/bench-statements.

A step is a paragraph. It is timed if a comment names it, and runs as often as that says, with {n} and its {digest} filled in.
One that runs once has a transaction of its own. FORK starts again from main.
"""

import argparse
import hashlib
import re
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeAlias

import psycopg
from compare import servers_cpu

Connection: TypeAlias = psycopg.Connection[Any]
COPIED = "".join(f"{-n}\t{n}\tcopied {n}\t{n}\t{n}\n" for n in range(1, 10001))


def tine(*arguments: str) -> str:
    return subprocess.run(["tine", *arguments], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


@contextmanager
def places(server: str) -> Iterator[tuple[Connection, Connection]]:
    """Yields sessions in a new copy of the database `original`, and in a new fork."""
    fork = tine("fork")
    url = re.findall(r"DATABASE_URL='(.*)'", tine("env", fork))[0]
    with psycopg.connect(f"{server}/postgres", autocommit=True) as admin:
        admin.execute("CREATE DATABASE copy TEMPLATE original")
        try:
            with psycopg.connect(f"{server}/copy", autocommit=True) as plain, psycopg.connect(url, autocommit=True) as forked:
                yield plain, forked
        finally:
            admin.execute("DROP DATABASE copy (FORCE)")
            tine("discard", fork)


def answer(session: Connection, text: str) -> object:
    cursor = session.cursor()
    if text.startswith("COPY"):
        with cursor.copy(text.encode()) as copy:
            copy.write(COPIED)
    else:
        cursor.execute(text.encode(), prepare=False)
    return cursor.fetchall() if cursor.description else cursor.rowcount


def take(session: Connection, texts: Sequence[str], servers: Sequence[int]) -> tuple[list[object], float, float]:
    """Returns the answers, the seconds that they took, and the servers' CPU time."""
    cpu, began = servers_cpu(servers), time.perf_counter()
    answers = [answer(session, text) for text in (texts if len(texts) > 1 else ["BEGIN", texts[0], "COMMIT"])]
    return answers, time.perf_counter() - began, servers_cpu(servers) - cpu


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", required=True, help="a URL, less its database")
    parser.add_argument("--servers", required=True, help="the processes whose CPU counts, with commas")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=Path, default=Path(__file__).with_name("statements") / "steps.sql")
    options = parser.parse_args()
    servers = [int(pid) for pid in options.servers.split(",")]
    costs = defaultdict[str, list[list[float]]](list)
    for _ in range(options.rounds):
        for part in options.steps.read_text().split("\nFORK\n"):
            with places(options.server) as (plain, forked):
                for step in part.strip().split("\n\n"):
                    name, times, text = re.findall(r"(?s)^(?:-- (.*?)(?: × (\d+))?\n)?(.*)", step)[0]
                    text = text.replace("name{n}", f"name{time.time_ns()}_{{n}}")  # which no node has seen
                    texts = [text.format(n=n, digest=hashlib.md5(b"%d" % n).hexdigest()) for n in range(1, int(times or 1) + 1)]
                    (want, *on_plain), (got, *in_fork) = take(plain, texts, servers), take(forked, texts, servers)
                    if got != want:
                        raise SystemExit(f"{text}: the fork gave {got}, and PostgreSQL {want}")
                    costs[name].append([seconds * 1000 / len(texts) for seconds in on_plain + in_fork])
    costs.pop("", None)
    print(f"{'MS FOR A STATEMENT':44}{'PLAIN':>9}{'FORK':>9}{'RATIO':>7}{'FORK, BEST AND WORST':>22}{'PLAIN CPU':>11}{'FORK CPU':>10}")
    for name, runs in costs.items():
        wall, cpu, fork_wall, fork_cpu = map(statistics.median, zip(*runs, strict=True))
        spread = f"{min(run[2] for run in runs):.2f}, {max(run[2] for run in runs):.2f}"
        print(f"{name:44}{wall:9.2f}{fork_wall:9.2f}{fork_wall / wall:7.1f}{spread:>22}{cpu:11.2f}{fork_cpu:10.2f}")


if __name__ == "__main__":
    main()
