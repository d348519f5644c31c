"""Holds what a sandbox's servers do: databases, a lock, a mapping and a socket, all in the working directory.

A line of input is a turn's number, which it records in each; the name of a step; or empty. It answers with all that it can observe.
"""

import fcntl
import mmap
import os
import socket
import sqlite3
import sys
from contextlib import closing, suppress

MODES = ("wal", "delete")
TURNS = 256  # bytes of the mapping. The next is for scribble, and the last is another client's.


def connect(mode: str) -> sqlite3.Connection:
    db = sqlite3.connect(f"{mode}.db", isolation_level=None, timeout=60)
    db.execute(f"PRAGMA journal_mode = {mode}")
    db.execute("CREATE TABLE IF NOT EXISTS turns (n)")
    return db


pools = {mode: [connect(mode) for _ in range(3)] for mode in MODES}
lock, mapped, notes = (os.open(name, os.O_RDWR) for name in ("lock", "mapped", "notes"))
fcntl.flock(lock, fcntl.LOCK_EX)
pages = mmap.mmap(mapped, 0)
server = socket.socket(socket.AF_UNIX)
server.bind("socket")
server.listen()


def reconnect() -> None:
    """Follows a reset, which replaces a database that it changes. Until its pool fails, it is to see just what a new one does."""
    for mode, pool in pools.items():
        try:
            for db in pool:
                db.execute("SELECT n FROM turns").fetchall()
        except sqlite3.OperationalError:
            pools[mode] = [connect(mode) for _ in pool]
            for db in pool:
                db.close()


def record(turn: int) -> None:
    for mode, pool in pools.items():
        with closing(connect(mode)) as visitor:
            [*pool, visitor][turn % 4].execute("INSERT INTO turns VALUES (?)", [turn])
    pages[turn] = 1
    pages.flush()


def scribble() -> None:
    """Leaves a write and a store that nothing has acknowledged."""
    pages[TURNS] += 1
    os.pwrite(notes, pages[TURNS:], 0)


def settle() -> None:
    """Has whatever is left of those written. Each of the two may be refused once."""
    for fd in mapped, notes:
        with suppress(OSError):
            os.fsync(fd)
        os.fsync(fd)


def is_locked() -> bool:
    with open("lock") as rival:
        try:
            fcntl.flock(rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def observe() -> str:
    with socket.socket(socket.AF_UNIX) as client:
        client.connect("socket")
        server.accept()[0].close()
    turns = [n for n, stored in enumerate(pages[:TURNS]) if stored]
    rows = [(mode, [n for (n,) in db.execute("SELECT n FROM turns ORDER BY n")]) for mode, pool in pools.items() for db in pool]
    others = [seen for seen in rows if seen[1] != turns]
    same = os.path.samestat(os.fstat(mapped), os.stat("mapped")) and os.path.samefile(".", os.getcwd())
    return f"[{' '.join(map(str, turns))}] others={others} locked={is_locked()} same={same}"


for line in sys.stdin:
    if step := {"scribble\n": scribble, "settle\n": settle, "reconnect\n": reconnect}.get(line):
        step()
        print(flush=True)  # to observe takes locks, whose release commits
        continue
    if line.strip():
        record(int(line))
    print(observe(), flush=True)
