"""sqlite_landings.py SEED ROUNDS [NAME=VALUE]...: a server keeps an SQLite database open while a merge, a revert or a sync arrives.

It runs in a default mount of $BRANCH. Each round draws a way, of which the arguments may fix any part. It prints each way that breaks one of these:

  - Every commit that succeeded is in the branch, bar one whose landing was refused or reverted, and the database is sound.
  - What only read the database lands, and the server does not notice.
  - What changed it lands, unless the server has too. A new connection can then commit beside an idle old one.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time

BRANCH, TINE = os.environ["BRANCH"], os.environ.get("TINE", "tine")
KEEP = ".dbconfig no_ckpt_on_close on"
INSERT = "INSERT INTO t VALUES ('fork', zeroblob(5000))"
ACTS = {
    "read": 'sqlite3 db "SELECT count(*) FROM t"',
    "read-only": 'sqlite3 -readonly db "SELECT count(*) FROM t"',
    "write": f'sqlite3 db "{INSERT}"',
    "write-to-log": f'sqlite3 db "{KEEP}" "{INSERT}"',
    "replace": f'sqlite3 db "{INSERT}"; cp db new; mv new db',
    "clean": "rm -f db-wal db-shm db-journal",
}
WAYS = {
    "how": ["merge", "merge-from-local", "revert", "sync"],
    "mode": ["wal", "wal", "wal", "delete", "truncate", "persist"],
    "synchronous": ["full", "normal"],
    "first": ["logged", "passive", "truncate"],
    "act": list(ACTS),
    "later": ["idle", "idle", "commit", "passive", "truncate", "reopen", "busy"],
    "open": ["no", "no", "writing", "reading"],
}
CONNECTION = """
import sqlite3, sys
c = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=0.3)
for line in sys.stdin:
    try: c.execute(line).fetchall(); print("ok")
    except sqlite3.Error as e: print(e)
c.close()
"""


def run(*words: str, cwd: str = ".", check: bool = True) -> subprocess.CompletedProcess[str]:
    done = subprocess.run(words, cwd=cwd, capture_output=True, text=True, check=False)
    assert not check or done.returncode == 0, (words, done.stderr)
    return done


class Server:
    """Another process, with one connection. It adds to committed each row whose commit has succeeded."""

    def __init__(self, path: str, way: dict[str, str], committed: set[str]) -> None:
        self.process = subprocess.Popen([sys.executable, "-uc", CONNECTION, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.committed, self.errors = committed, []
        self.ask(f"PRAGMA journal_mode = {way['mode']}")
        self.ask(f"PRAGMA synchronous = {way['synchronous']}")

    def ask(self, sql: str) -> bool:
        print(sql, file=self.process.stdin, flush=True)
        answer = self.process.stdout.readline().strip()
        if answer != "ok":
            self.errors.append(f"{sql}: {answer or 'died'}")
        return answer == "ok"

    def commit(self, row: str) -> None:
        if self.ask(f"INSERT INTO t VALUES ('{row}', zeroblob(900))"):
            self.committed.add(row)

    def keep_committing(self, stop: threading.Event) -> None:
        for n in range(400):
            self.commit(f"busy{n}")
            if stop.wait(0.002):
                return

    def close(self) -> None:
        self.process.stdin.close()
        assert self.process.wait() == 0


def play(name: str, way: dict[str, str], delay: float, scratch: str) -> list[str]:
    os.mkdir(name)
    path, committed, how, faults = f"{name}/db", set(), way["how"], []
    server = Server(path, way, committed)
    server.ask("CREATE TABLE t (v, pad)")
    server.commit("base")
    if way["first"] != "logged":
        server.ask(f"PRAGMA wal_checkpoint({way['first']})")
    run(TINE, "sync", ".")

    script = ACTS[way["act"]] + "; echo >note"
    if how == "sync":
        run(TINE, "checkout", BRANCH, f"{scratch}/{name}", "--path", name)
        run("sh", "-ec", script, cwd=f"{scratch}/{name}")
        landing = ["sync", f"{scratch}/{name}"]
    else:
        run(TINE, "fork", name, "--from", BRANCH)
        run(TINE, "run", *["--local"] * (how == "merge-from-local"), f"--cwd={name}", name, "--", "sh", "-ec", script)
        landing = ["merge", name]
    brings, reads = way["act"] in ("write", "write-to-log", "replace"), way["act"].startswith("read")
    if how == "revert":
        merged = run(TINE, *landing, "--json", check=False)
        if merged.returncode == 0:
            landing = ["revert", str(json.loads(merged.stdout)["id"])]
            server.close()
            server = Server(path, way, committed)
        else:
            how = "merge"

    stop = threading.Event()
    busy = threading.Thread(target=server.keep_committing, args=[stop])
    if way["later"] == "commit":
        server.commit("later")
    elif way["later"] in ("passive", "truncate"):
        server.ask(f"PRAGMA wal_checkpoint({way['later']})")
    elif way["later"] == "reopen":
        server.close()
        server = Server(path, way, committed)
    is_open = way["open"] != "no" and way["later"] != "busy"
    if is_open:
        server.ask("BEGIN")
        is_open = server.ask("INSERT INTO t VALUES ('open', 0)" if way["open"] == "writing" else "SELECT * FROM t")
    if server.errors:
        faults.append(f"before the landing: {server.errors}")
    starter = threading.Timer(delay, busy.start if way["later"] == "busy" else lambda: None)
    starter.start()
    landed = run(TINE, *landing, check=False)
    starter.join()
    if way["later"] == "busy":
        time.sleep(0.1)
        stop.set()
        busy.join()

    refusal = (landed.stdout + landed.stderr).strip()
    if landed.returncode not in (0, 3) and not (how == "sync" and ("has changed since" in refusal or "had commits" in refusal)):
        faults.append(f"no clear refusal: {refusal}")
    elif landed.returncode and (reads or brings and way["later"] not in ("commit", "busy") and way["open"] != "writing"):
        faults.append(f"refused: {refusal}")
    if brings and (landed.returncode == 0) != (how == "revert"):
        committed.add("fork")

    if not is_open or way["mode"] == "wal":
        other = Server(path, way, committed)
        other.commit("other")
        other.close()
        if other.errors and not is_open:
            faults.append(f"an idle connection kept another out: {other.errors}")
    if is_open and server.ask("COMMIT") and way["open"] == "writing":
        committed.add("open")
    elif is_open and server.errors:
        server.ask("ROLLBACK")
    server.commit("last")
    if reads and server.errors:
        faults.append(f"the server noticed: {server.errors[:2]}")
    server.close()

    run(TINE, "sync", ".", check=False)  # it reports the drafts that a landing has voided
    said = run(TINE, "run", f"--cwd={name}", BRANCH, "--", "sqlite3", "db", "PRAGMA integrity_check(1)", "SELECT v FROM t", check=False)
    sound, *rows = said.stdout.split() or [said.stderr]
    if sound != "ok" or committed - set(rows) or ("fork" in rows) != ("fork" in committed):
        faults.append(f"LOST {sorted(committed - set(rows))[:4]}, with {sound} and {rows[:6]}, after status {landed.returncode}")
    if way["how"] != "sync":
        run(TINE, "discard", name)
    return faults


def main(seed: str, rounds: str, *fixed: str) -> None:
    draw = random.Random(seed)
    ways = WAYS | {name: values.split(",") for name, values in (each.split("=") for each in fixed)}
    with tempfile.TemporaryDirectory() as scratch:
        for n in range(int(rounds)):
            way = {name: draw.choice(values) for name, values in ways.items()}
            for fault in play(f"{BRANCH}-{seed}-{n}", way, draw.random() * 0.08, scratch):
                print(*(f"{name}={value}" for name, value in way.items()), fault, flush=True)
    print(rounds, "rounds")


if __name__ == "__main__":
    main(*sys.argv[1:])
