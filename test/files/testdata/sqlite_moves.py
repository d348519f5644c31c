"""Keeps SQLite connections open while their branch moves. It runs the scenarios that it is given, in a mount, and prints the name of each that holds.

TINE and BRANCH name the program and the branch. If MOUNT names a process, that is killed after the first move.
OTHER may name a second mount of the branch.
"""

import ctypes
import errno
import fcntl
import itertools
import multiprocessing
import os
import random
import signal
import sqlite3
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from multiprocessing.connection import Connection

BRANCH = os.environ["BRANCH"]
LOCKS, RESERVED = 1 << 30, (1 << 30) + 1  # bytes of a database
WAL = "journal_mode = WAL"
SETTINGS = [
    *(f"journal_mode = {mode}" for mode in ("DELETE", "TRUNCATE", "PERSIST", "MEMORY", "WAL")),
    f"{WAL}; PRAGMA synchronous = NORMAL",
    f"{WAL}; PRAGMA synchronous = OFF",
    "page_size = 512",
    "page_size = 65536",
]
SPILL = "INSERT INTO t WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 40) SELECT hex(zeroblob(2000)) FROM s"
DOING = {
    "idle": "",
    "reading": "BEGIN; SELECT * FROM t",
    "writing": "BEGIN; INSERT INTO t VALUES ('w')",
    "spilling": f"PRAGMA cache_size = 1; BEGIN; {SPILL}",
}
numbers = itertools.count()


def run(*words: str) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def tine(*words: str) -> str:
    return run(os.environ["TINE"], *words)


def snapshot(of: str = BRANCH) -> str:
    name = f"{BRANCH}-{os.getpid()}-{next(numbers)}"
    tine("snapshot", name, "--from", of)
    return name


def reset(to: str) -> None:
    tine("reset", BRANCH, "--to", to)
    if mount := os.environ.pop("MOUNT", None):
        os.kill(int(mount), signal.SIGKILL)


def connect(db: str, settings: str = "", script: str = "") -> sqlite3.Connection:
    connection = sqlite3.connect(db, isolation_level=None, timeout=10)
    connection.executescript(f"PRAGMA {settings or 'user_version'}; {script}")
    return connection


def other(db: str, script: str) -> str:
    """Is another process, which comes and goes."""
    return run("sqlite3", db, script)


def first(table: str = "t") -> str:
    return f"CREATE TABLE {table} (v); INSERT INTO {table} VALUES ('a');"


def rows(connection: sqlite3.Connection, table: str = "t") -> str:
    try:
        return "".join(v for (v,) in connection.execute(f"SELECT v FROM {table}"))
    except sqlite3.OperationalError:
        return "error"


def commits(connection: sqlite3.Connection, value: str) -> bool:
    try:
        connection.execute("INSERT INTO t VALUES (?)", [value])
        connection.commit()
    except sqlite3.OperationalError:
        return False
    return True


def expect(what: object, got: object, want: object) -> None:
    assert got == want, f"{what}: got {got!r}, want {want!r}"


def expect_in_a_fork(want: dict[str, str]) -> None:
    tine("sync", ".")
    name = f"{BRANCH}-{os.getpid()}-{next(numbers)}"
    tine("fork", name, "--from", BRANCH)
    script = """cd "$0"; for db; do sqlite3 "$db" "SELECT group_concat(v, '') || integrity_check FROM t, pragma_integrity_check"; done"""
    got = tine("run", name, "--", "sh", "-ec", script, os.path.basename(os.getcwd()), *want).split("\n")
    expect("a fork's rows", dict(zip(want, got, strict=True)), {db: values + "ok" for db, values in want.items()})


@contextmanager
def stale(what: object) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        expect(what, errno.errorcode[error.errno or 0], "ESTALE")
    else:
        raise AssertionError(f"{what} did not fail")


def changed() -> None:
    """Whatever a connection was doing, it fails, and harms no other as it goes on or closes. A new one is right, in its process too."""
    ways = [way for way in itertools.product(SETTINGS, DOING, ("open", "closed")) if way[2] == "open" or way[1] in ("idle", "writing")]
    names = {way: f"db{i}" for i, way in enumerate(ways)}
    old = {way: connect(db, way[0], first() + first("u")) for way, db in names.items()}
    for way in ways:
        if way[2] == "closed":
            old.pop(way).close()
    tine("sync", ".")
    start = snapshot()
    for way, db in names.items():
        old[way] = old.get(way) or connect(db, way[0])
        old[way].executescript(f"INSERT INTO t VALUES ('b'); UPDATE u SET v = 'b'; CREATE TABLE old (v); {DOING[way[1]]}")
    reset(start)
    for way, db in names.items():
        # It may have all that it asks for in its cache.
        assert rows(old[way], "u") in (("error",) if way[1] == "idle" else ("error", "b")), way
        expect(way, commits(old[way], "x"), False)
        with suppress(sqlite3.OperationalError):
            old[way].rollback()
        expect(way, (rows(old[way]), commits(old[way], "x")), ("error", False))
        with closing(connect(db, way[0])) as new:
            expect(way, (rows(new), commits(new, "c")), ("a", True))
            other(db, "INSERT INTO t VALUES ('d'); CREATE TABLE new (v)")
            expect(way, rows(old[way]), "error")
            old[way].close()
            expect(way, (rows(new), commits(new, "e")), ("acd", True))
    expect_in_a_fork(dict.fromkeys(names.values(), "acde"))


def idle() -> None:
    """An old connection that does nothing keeps nobody out, though new commits count up to the numbers that it knows."""
    names = {settings: f"db{i}" for i, settings in enumerate(SETTINGS)}
    for settings, db in names.items():
        connect(db, settings, first()).close()
    start = snapshot()
    old = [connect(db, settings, "INSERT INTO t VALUES ('b'); CREATE TABLE old (v)") for settings, db in names.items()]
    reset(start)
    for settings, db in names.items():
        other(db, f"PRAGMA {settings}; INSERT INTO t VALUES ('c'); CREATE TABLE new (v)")
    for connection in old:
        expect("an old connection", (rows(connection), commits(connection, "x")), ("error", False))
        connection.close()
    expect_in_a_fork(dict.fromkeys(names.values(), "ac"))


def unchanged() -> None:
    """A connection goes on if its database is as in the snapshot, even if it has read since, and so changed the index."""
    names = {settings: f"db{i}" for i, settings in enumerate(SETTINGS)}
    pools = {db: [connect(db, settings, first()), connect(db)] for settings, db in names.items()}
    for writer, _ in pools.values():
        writer.execute("INSERT INTO t VALUES ('b')")
    tine("sync", ".")
    start = snapshot()
    for _, reader in pools.values():
        reader.executescript("BEGIN; SELECT * FROM t")
    other("beside", first())
    reset(start)
    for db, (writer, reader) in pools.items():
        expect(db, (rows(reader), commits(reader, "c"), commits(writer, "d"), rows(reader)), ("ab", True, True, "abcd"))
        writer.close()
        reader.close()
    expect_in_a_fork(dict.fromkeys(names.values(), "abcd"))


def sibling() -> None:
    """Two histories have made as many commits, and as many changes of the schema."""
    names = {settings: f"db{i}" for i, settings in enumerate(("journal_mode = DELETE", WAL))}
    for settings, db in names.items():
        connect(db, settings, first()).close()
    start = snapshot()
    for db in names.values():
        other(db, "INSERT INTO t VALUES ('s'); CREATE TABLE new (v)")
    aside = snapshot()
    reset(start)
    old = [connect(db, script="INSERT INTO t VALUES ('b'); CREATE TABLE old (v)") for db in names.values()]
    reset(aside)
    between = [connect(db) for db in names.values()]
    expect("rows between two resets", [rows(connection) for connection in between], ["as", "as"])
    reset(start)
    for db in names.values():
        with closing(connect(db)) as new:
            expect(db, (rows(new), commits(new, "c")), ("a", True))
    for connection in old + between:
        expect("an old connection", (rows(connection), commits(connection, "x")), ("error", False))
        connection.close()
    expect_in_a_fork(dict.fromkeys(names.values(), "ac"))


def elsewhere() -> None:
    """The snapshot lacks the database or its directory, has it by another name, or has one that was removed."""
    for db in "renamed", "removed", "linked":
        connect(db, WAL, first()).close()
    os.link("linked", "link")
    start = snapshot()
    os.rename("renamed", "since")
    os.makedirs("deep/er")
    old = [connect(db, WAL, "INSERT INTO t VALUES ('b')") for db in ("since", "removed", "linked")]
    old += [connect("made", script=first()), connect("deep/er/made", WAL, first()), connect("empty")]
    for name in "removed", "removed-wal", "removed-shm":
        os.remove(name)
    reset(start)
    os.makedirs("deep/er")
    new = [connect(db) for db in ("renamed", "removed", "linked")] + [connect(db, script=first()) for db in ("made", "deep/er/made", "empty")]
    assert os.path.samefile("link", "linked")
    for connection in new:
        expect("a new connection", (rows(connection), commits(connection, "c")), ("a", True))
    for connection in old:
        expect("an old connection", commits(connection, "x"), False)
    for connection in old + new:
        connection.close()
    expect_in_a_fork(dict.fromkeys(("renamed", "removed", "link", "made", "deep/er/made", "empty"), "ac"))


def unused() -> None:
    """A connection has made its file, and run no statement. If that still looked like an empty database, it would remove the new one's log."""
    for db in "logged", "again":
        run("sqlite3", db, ".dbconfig no_ckpt_on_close on", f"PRAGMA {WAL}", first())
    for db in "moved", "restored":
        sqlite3.connect(db).close()
    for name in "again", "again-wal", "again-shm":  # the kernel still knows that it has no journal
        os.remove(name)
    start = snapshot()
    for name in "logged", "logged-wal", "logged-shm":
        os.remove(name)
    os.rename("moved", "since")
    old = {db: sqlite3.connect(db) for db in ("made", "logged", "again", "since", "restored")}
    os.remove("restored")
    with open("plain", "w+b") as plain:
        reset(start)
        new = {db: connect(db, WAL, first()) for db in old if db != "logged"}
        expect("an empty file that is no database", plain.read(), b"")
    for db, connection in old.items():
        with suppress(sqlite3.OperationalError):
            expect(db, connection.execute("SELECT * FROM sqlite_master").fetchall(), "an error")
    for db, connection in new.items():
        expect(db, commits(connection, "c"), True)
    expect_in_a_fork({"logged": "a"} | dict.fromkeys(new, "ac"))


def locked() -> None:
    """A connection that keeps its lock brings nothing back, whatever it tries."""
    ways = {"exclusive": "locking_mode = EXCLUSIVE", "exclusive-log": f"locking_mode = EXCLUSIVE; PRAGMA {WAL}", "cursor": ""}
    old = {db: connect(db, settings, first()) for db, settings in ways.items()}
    tine("sync", ".")
    start = snapshot()
    for connection in old.values():
        connection.execute("INSERT INTO t VALUES ('b')")
    cursor = old["cursor"].execute("SELECT * FROM t a, t b")
    next(cursor)
    reset(start)
    for db, connection in old.items():
        expect(db, [commits(connection, "x") for _ in range(3)], [False] * 3)
    cursor.close()
    for db, connection in old.items():
        connection.close()
        other(db, "INSERT INTO t VALUES ('c')")
    expect_in_a_fork(dict.fromkeys(ways, "ac"))


def descriptors() -> None:
    """Each call fails on what was open. A database with no header, as an encrypted one, is known by the search for its journal."""
    for db in "plain", "encrypted", "encrypted":  # the second time, the kernel has been told already that there is no journal
        with suppress(FileNotFoundError):
            os.remove(db)
        contents = (b"SQLite format 3\0" if db == "plain" else b"").ljust(4096, b"a")
        with open(db, "wb") as file:
            file.write(contents)
        start = snapshot()
        fd = os.open(db, os.O_RDWR)
        os.pread(fd, 100, 0)
        assert db == "plain" or not os.path.exists(db + "-journal")
        os.pwrite(fd, b"b", 100)
        os.fsync(fd)
        number = os.fstat(fd).st_ino
        reset(start)
        calls: list[tuple[Callable[..., object], tuple[object, ...]]] = [
            (os.pread, (1, 0)),
            (os.pwrite, (b"x", 0)),
            (os.ftruncate, (0,)),
            (os.fsync, ()),
            (os.fstat, ()),
        ]
        for call, arguments in calls:
            with stale((db, call.__name__)):
                call(fd, *arguments)
        assert os.stat(db).st_ino != number
        with open(db, "rb") as file:
            expect(db, file.read(), contents)
        with suppress(OSError):
            os.close(fd)


def paused() -> None:
    """A connection has checked that its database has not moved, and is about to use a name. This does what it would, with its lock."""
    connect("commits", script=first()).close()
    connect("closes", WAL, first()).close()
    run("sqlite3", "closes", ".dbconfig no_ckpt_on_close on", "INSERT INTO t VALUES ('b')")
    start = snapshot()
    fds = []
    for db, byte, length in ("commits", RESERVED, 1), ("closes", LOCKS, 512):
        run("sqlite3", db, ".dbconfig no_ckpt_on_close on", "INSERT INTO t VALUES ('x')")
        fds.append(os.open(db, os.O_RDWR))
        fcntl.lockf(fds[-1], fcntl.LOCK_EX, length, byte)
    fds.append(os.open("closes-shm", os.O_RDWR))
    reset(start)
    with closing(connect("commits")) as reader, closing(connect("closes")) as writer:
        reader.executescript("BEGIN; SELECT * FROM t")
        expect("new connections", (rows(reader), commits(writer, "c")), ("a", True))
        with stale("making the journal"):
            os.open("commits-journal", os.O_RDWR | os.O_CREAT)
        with stale("removing the log"):
            os.remove("closes-wal")
    for fd in fds:
        with suppress(OSError):
            os.close(fd)
    other("commits", "INSERT INTO t VALUES ('c')")
    expect_in_a_fork({"commits": "ac", "closes": "abc"})


def readers() -> None:
    """An old connection that only has a read lock keeps nobody out, and cannot come to write. One to an empty database would not check that it has moved."""
    other("full", first())
    start = snapshot()
    other("full", "INSERT INTO t VALUES ('b')")
    old = [connect(db, script="BEGIN; SELECT * FROM sqlite_master") for db in ("full", "empty")]
    reset(start)
    other("empty", first())
    for db, connection in zip(("full", "empty"), old, strict=True):
        with closing(connect(db, script="BEGIN; INSERT INTO t VALUES ('c')")) as new:
            with suppress(sqlite3.OperationalError):
                connection.execute("CREATE TABLE old (v)")
            connection.close()
            new.commit()
    expect_in_a_fork({"full": "ac", "empty": "ac"})


def unseen() -> None:
    """The programs' locks do not reach the kernel, as in gVisor. An old connection might then be paused, so it keeps writers out until it closes."""

    def unlocked() -> sqlite3.Connection:
        return sqlite3.connect("file:db?vfs=unix-none", uri=True, isolation_level=None)

    old = unlocked()
    old.executescript(first())
    start = snapshot()
    assert commits(old, "b")
    reset(start)
    with closing(unlocked()) as new:
        expect("beside the old connection", (rows(old), rows(new), commits(new, "x")), ("error", "a", False))
        old.close()
        expect("without it", commits(new, "c"), True)
    expect_in_a_fork({"db": "ac"})


def mapped() -> None:
    """With mmap_size, an open transaction gets its own side or an error, and its program lives. That needs a mount which can see the program."""
    names = {"journal_mode = DELETE": "journal", WAL: "log"}
    for settings, db in names.items():
        connect(db, settings, first() + first("u")).close()
    start = snapshot()
    for db in names.values():
        other(db, "UPDATE t SET v = 'b'; UPDATE u SET v = 'b'")
    old = [connect(db, "mmap_size = 1000000", "BEGIN; SELECT * FROM t") for db in names.values()]
    reset(start)
    for db, connection in zip(names.values(), old, strict=True):
        expect(db, other(db, "SELECT * FROM u"), "a")
        assert rows(connection, "u") in ("b", "error"), db
        connection.rollback()
        expect(db, rows(connection, "u"), "error")
        connection.close()


def in_other_mount(db: str) -> str:
    return os.path.join(os.environ.get("OTHER", top), os.path.relpath(db, top))


def apart() -> None:
    """Whatever an old connection is doing, it keeps no other mount's out. Nor does it harm their journal or log, as it goes on or closes."""
    names = {way: f"db{i}" for i, way in enumerate(itertools.product(("journal_mode = DELETE", WAL), DOING))}
    for (settings, _), db in names.items():
        connect(db, settings, first()).close()
    start = snapshot()
    old = {db: connect(db, script=f"INSERT INTO t VALUES ('b'); {DOING[doing]}") for (_, doing), db in names.items()}
    reset(start)
    for db, connection in old.items():
        with closing(connect(in_other_mount(db), script=f"INSERT INTO t VALUES ('c'); {DOING['spilling']}")) as new:
            files = sorted(os.listdir())
            expect(db, commits(connection, "x"), False)
            connection.close()
            expect(db, sorted(os.listdir()), files)
            new.rollback()
            expect(db, (rows(new), commits(new, "d")), ("ac", True))
    expect_in_a_fork(dict.fromkeys(old, "acd"))


def keep_committing(db: str, settings: str, pipe: Connection) -> None:
    """Connects again after any error. Asked, it commits once more, answers, and rests until it is told to go on."""
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG, since it may be stopped
    connection = None
    while True:
        asked = pipe.poll()
        try:
            connection = connection or connect(db, settings)
            connection.executescript("BEGIN IMMEDIATE; INSERT INTO t VALUES (randomblob(900)); UPDATE c SET n = n + 1; COMMIT")
        except sqlite3.OperationalError:  # damage is another kind
            if connection:
                connection.close()
            connection = None
            continue
        if asked:
            pipe.send(pipe.recv())
            pipe.recv()


def busy() -> None:
    """Each database has two writers. The snapshots are of any instant, and one writer of each is often stopped throughout a reset."""
    ways = {"journal": "synchronous = FULL", "unsynced": "synchronous = OFF", "log": f"{WAL}; PRAGMA wal_autocheckpoint = 4", "normal": f"{WAL}; PRAGMA synchronous = NORMAL"}
    forks, pipes, stoppable = multiprocessing.get_context("fork"), [], []
    for db, settings in ways.items():
        connect(db, settings, "CREATE TABLE t (v); CREATE INDEX i ON t (v); CREATE TABLE c AS SELECT 0 n").close()
    # A connection in WAL mode keeps every other mount out for as long as it lasts.
    for db, settings in [*ways.items(), *((db if WAL in settings else in_other_mount(db), settings) for db, settings in ways.items())]:
        ours, theirs = forks.Pipe()
        writer = forks.Process(target=keep_committing, args=(db, settings, theirs), daemon=True)
        writer.start()
        theirs.close()
        pipes.append(ours)
        stoppable.append(writer)
    dice = random.Random(1)
    for turn in range(int(os.environ.get("RESETS", "8"))):
        time.sleep(dice.uniform(0.02, 0.05))
        if turn % 4 == 0:
            start = snapshot()
        stopped = [writer.pid or 0 for writer in stoppable[: len(ways) * (turn % 2)]]
        for pid in stopped:
            os.kill(pid, signal.SIGSTOP)
        reset(start)
        time.sleep(dice.uniform(0, 0.05))
        for pid in stopped:
            os.kill(pid, signal.SIGCONT)
        for pipe in pipes:
            pipe.send(None)
        for pipe in pipes:
            assert pipe.poll(120), "a writer never committed again"
            pipe.recv()
        for db in ways:
            expect((db, turn), other(db, "PRAGMA integrity_check(1); SELECT n - (SELECT count(*) FROM t) FROM c"), "ok\n0")
        for pipe in pipes:
            pipe.send(None)
    for writer in stoppable:
        writer.kill()
        writer.join()


top = os.getcwd()
for scenario in sys.argv[1:]:
    os.mkdir(f"{top}/{scenario}")
    os.chdir(f"{top}/{scenario}")
    globals()[scenario]()
    print(scenario, flush=True)
