"""Sixteen rollouts are scored by their diffs, and land through a merge queue while an engineer keeps working on main.

All of them edit one file, one table and one git repository. At the end one merge is reverted.
Needs `tine`, `psql` and `git` on PATH, and a cluster in TINE_URL and TINE_TOKEN.
"""

import functools
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import tine

ROLLOUTS = 16
GIT = "git -C shop -c user.name=example -c user.email=example@example.com"

SET_UP = f"""
psql -qc "CREATE TABLE stock (id int PRIMARY KEY, price int NOT NULL, count int NOT NULL);
          INSERT INTO stock SELECT n, 100, 0 FROM generate_series(1, {ROLLOUTS}) n"
git init -q shop && seq -f 'line %g' {10 * ROLLOUTS + 10} > shop/notes.txt && {GIT} add . && {GIT} commit -qm start
"""
# The task comes with a fault to be worked around, which must not reach main.
PREPARE = """psql -qc "INSERT INTO stock VALUES (0, -1, 0)" """
# Stands in for an agent: it reprices one product, says so on a line of its own, and commits.
AGENT = f"""
psql -qc "UPDATE stock SET price = 100 + $1 WHERE id = $1"
sed -i "$((10 * $1))s/.*/repriced $1/" shop/notes.txt && {GIT} commit -qam "reprice $1"
"""
# The engineer counts every product, in another column and on another line.
COUNT = """psql -qc "UPDATE stock SET count = $1" """
NOTE = f"""sed -i "1s/.*/counted $1/" shop/notes.txt && {GIT} commit -qam "count $1" """
CHECK = f"""
test "$(psql -Atc 'SELECT count(*) FROM stock WHERE price < 0')" = 0
{GIT} fsck --no-dangling --no-progress
"""


def shell(branch: tine.Branch, script: str, *arguments: object) -> str:
    command = ["sh", "-ec", script, "sh", *map(str, arguments)]
    return str(branch.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout).strip()


def rollout(branch: tine.Branch, product: int) -> int:
    """Runs the agent, and scores it without mounting anything."""
    shell(branch, AGENT, product)
    changes = branch.diff(patch=True).changes
    repriced = any(c.store == "rows" and c.after and c.after["price"] == 100 + product for c in changes)
    noted = any(c.key == "shop/notes.txt" and f"+repriced {product}\n" in (c.patch or "") for c in changes)
    return repriced + noted


def check(trial: tine.Branch) -> bool:
    return trial.run(["sh", "-ec", CHECK], check=False).returncode == 0


def engineer(client: tine.Client, queue: tine.Queue, stop: threading.Event) -> int:
    """Works until told to stop, and returns for how many rounds. Rows go straight to main, and commits by way of a branch."""
    rounds = 0
    while not stop.wait(0.5 if rounds else 0):
        rounds += 1
        shell(client.branch("main"), COUNT, rounds)
        with client.fork(ttl=3600) as (desk,):
            shell(desk, NOTE, rounds)
            if not queue.land(desk, check, combine=True).landed:
                raise RuntimeError("the engineer's commit did not land")
    return rounds


def step(client: tine.Client) -> None:
    main, queue, stop = client.branch("main"), tine.Queue(client), threading.Event()
    shell(main, SET_UP)
    with client.fork(ttl=3600) as (task,), ThreadPoolExecutor(ROLLOUTS + 1) as threads:
        shell(task, PREPARE)
        land = functools.partial(queue.land, check=check, since=task.name, combine=True)
        with task.fork(count=ROLLOUTS, ttl=3600) as group:
            shell(main, NOTE, 0)
            working = threads.submit(engineer, client, queue, stop)
            try:
                scores = [*threads.map(rollout, group, range(1, ROLLOUTS + 1))]
                *winners, doubtful = [branch for branch, score in zip(group, scores, strict=True) if score == max(scores)]
                landings = [*threads.map(land, winners)]
            finally:
                stop.set()
            rounds = working.result()
            landings.append(land(doubtful))

    print(f"scores {scores}")
    for landing in landings:
        for conflict in landing.conflicts:
            print(f"{landing.winner} conflicts in {conflict.store} at {conflict.key}")
    print(f"{sum(landing.landed for landing in landings)} of {len(landings)} landed, beside {rounds} rounds of the engineer's")
    (last,) = client.log(limit=1)
    print(f"merge {last.id} {'was' if client.revert(last.id).landed else 'could not be'} reverted")


if __name__ == "__main__":
    step(tine.Client())
