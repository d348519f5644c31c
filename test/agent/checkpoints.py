"""Times checkpoints and steps back, each just after a write to all three stores. scripts/bench-checkpoints calls this."""

import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median

import boto3
import psycopg
from places import call

import tine

waits = defaultdict[str, list[float]](list)


@contextmanager
def timed(name: str) -> Iterator[None]:
    began = time.perf_counter()
    yield
    waits[name].append(1000 * (time.perf_counter() - began))


def play(branch: tine.Branch, tree: Path, count: int) -> None:
    database = psycopg.connect(branch.access.database_url, autocommit=True)
    s3, key = boto3.client("s3", **branch.access.s3_options), {"Bucket": branch.access.bucket, "Key": "note"}

    def write(text: str) -> None:
        database.execute("UPDATE notes SET body = %s WHERE id = 1", [text])
        (tree / "note").write_text(text)
        s3.put_object(**key, Body=text)

    def expect(text: str) -> None:
        [(row,)] = database.execute("SELECT body FROM notes WHERE id = 1")
        found = [row, (tree / "note").read_text(), s3.get_object(**key)["Body"].read().decode()]
        if found != [text] * 3:
            sys.exit(f"after a step back to {text!r}, the row, file and object are {found}")

    for turn in range(count):
        write(f"CLI {turn}")
        with timed("checkpoint, CLI"):
            name = call("tine", "snapshot", "--from", branch.name).strip()
        write("a wrong turn")
        with timed("step back, CLI"):
            call("tine", "reset", branch.name, "--to", name)
        expect(f"CLI {turn}")

        write(f"Python {turn}")
        with timed("checkpoint, Python"):
            snapshot = branch.snapshot()
        write("a wrong turn")
        with timed("step back, Python"):
            branch.reset(snapshot)
        expect(f"Python {turn}")


def main() -> None:
    client = tine.Client()
    with psycopg.connect(client.branch("main").access.database_url) as database:
        database.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
        database.execute("INSERT INTO notes SELECT n, n FROM generate_series(1, 100000) n")
    [branch] = client.fork()
    with branch.mount(sys.argv[1], local=True) as tree:
        play(branch, Path(tree), int(sys.argv[2]))
    print(f"{'MS':20}{'P50':>8}{'MAX':>8}")
    for name, times in waits.items():
        print(f"{name:20}{median(times):8.1f}{max(times):8.1f}")


if __name__ == "__main__":
    main()
