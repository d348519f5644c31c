package files

import (
	"strings"
	"testing"
)

// Sendfile stops at the size that the kernel has, and asks nothing.
func TestAResetWaitsForAnOpenFilesNewSize(t *testing.T) {
	t.Parallel()
	storeIn(t, forkWithFile(t, strings.Repeat(".", 9000)), `
run("$TINE snapshot $BRANCH-start --from $BRANCH")
os.ftruncate(fd, 1)
os.fsync(fd)
os.symlink("300ms", FAULTS + "/mount.size")
run("$TINE reset $BRANCH --to $BRANCH-start")
sent = os.sendfile(os.pipe()[1], fd, 0, 20000)
assert sent == 9000, sent`)
}

// Connections that stay open through a reset must read what a new one reads in a fork of the snapshot, and go on from there.
func TestOpenSQLiteConnectionsSeeWhatAForkOfTheSnapshotDoes(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"FULL idle", "NORMAL idle", "OFF idle", "FULL writing", "NORMAL writing"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			storeIn(t, forkWithFile(t, "."), `
import sqlite3
synchronous, doing = os.environ["WAY"].split()
first, second = (sqlite3.connect("db", isolation_level=None, timeout=60) for _ in range(2))
first.executescript(f"PRAGMA journal_mode = WAL; PRAGMA synchronous = {synchronous}; CREATE TABLE t (n)")
def insert(db, count):
    for _ in range(count): db.execute("INSERT INTO t VALUES (randomblob(3000))")
def rows(db): return db.execute("SELECT count(*) FROM t").fetchall()[0][0]
def check_fork(name, origin, count):
    query = "SELECT count(*), (SELECT length(integrity_check) FROM pragma_integrity_check) FROM t"
    run(f"""$TINE fork $BRANCH-{name} --from {origin} && $TINE run $BRANCH-{name} -- python3 -c '
import sqlite3
got = sqlite3.connect("db").execute("{query}").fetchall()
assert got == [({count}, len("ok"))], got'""")
insert(first, 5)
os.getxattr(".", "system.tine.sync")
insert(first, 10)
run("$TINE snapshot $BRANCH-start --from $BRANCH")
insert(second, 5)
os.getxattr(".", "system.tine.sync")
if doing == "writing":
    first.execute("BEGIN")
    insert(first, 1)
run("$TINE reset $BRANCH --to $BRANCH-start")
if doing == "writing":
    with contextlib.suppress(sqlite3.OperationalError):
        first.execute("COMMIT")
        assert False, "a transaction outlived the reset"
kept = rows(second)
assert rows(first) == kept and (kept == 15 or synchronous != "FULL" and 5 <= kept < 15), kept
check_fork("before", "$BRANCH-start", kept)
insert(first, 1), insert(second, 1)
os.getxattr(".", "system.tine.sync")
check_fork("after", "$BRANCH", kept + 2)`, "WAY="+way)
		})
	}
}

// The transaction has read the old branch, so whatever it writes would spoil the snapshot's database.
func TestAnSQLiteTransactionDoesNotOutliveAReset(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		b := fork(t, "main")
		dir := newVictim(t, "TINE_PLANTED_BUGS=audit-journal").mount(b, local)
		sh(t, dir, `python3 -c "$SCRIPT"`, "TINE_URL="+shared.Plan.URL(), "TINE_TOKEN="+shared.Plan.Token, "TINE="+shared.Bin, "BRANCH="+b.Name, `SCRIPT=
import contextlib, os, sqlite3, subprocess
def run(command): subprocess.run(command, shell=True, check=True, cwd="/")
def rows(db): return [x for x, in db.execute("SELECT x FROM t")]
databases = {}
for mode in "DELETE", "TRUNCATE", "PERSIST", "WAL":
    for doing in "reading", "writing":
        db = databases[mode, doing] = sqlite3.connect(mode + doing, isolation_level=None, timeout=60)
        db.executescript(f"PRAGMA journal_mode = {mode}; PRAGMA synchronous = FULL; CREATE TABLE t (x); INSERT INTO t VALUES ('first')")
run("$TINE sync " + os.getcwd() + " && $TINE snapshot $BRANCH-start --from $BRANCH")
for (mode, doing), db in databases.items():
    db.executescript("INSERT INTO t VALUES ('stepped over'); BEGIN")
    rows(db) if doing == "reading" else db.execute("INSERT INTO t VALUES ('before')")
run("$TINE reset $BRANCH --to $BRANCH-start")
for way, db in databases.items():
    with contextlib.suppress(sqlite3.OperationalError):
        db.execute("INSERT INTO t VALUES ('after')")
        db.execute("COMMIT")
        assert False, way
    db.rollback()
    for attempt in range(3):  # a descriptor may have a dropped write to report
        with contextlib.suppress(sqlite3.OperationalError):
            db.execute("INSERT INTO t VALUES ('later')")
            break
    db.close()
    kept = rows(sqlite3.connect("".join(way)))
    assert kept == ["first", "later"], (way, kept)`)
	})
}

// The kernel copies a write to its pages before it asks, and may keep them whatever the answer.
func TestAWriteThatAResetHasBarredIsNotRead(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		b := forkWithFile(t, strings.Repeat(".", 8192))
		dir := newVictim(t).mount(b, local)
		sh(t, dir, `python3 -c "$SCRIPT"`, "TINE_URL="+shared.Plan.URL(), "TINE_TOKEN="+shared.Plan.Token, "TINE="+shared.Bin, "BRANCH="+b.Name, `SCRIPT=
import contextlib, fcntl, os, subprocess
def run(command): subprocess.run(command, shell=True, check=True, cwd="/")
run("$TINE snapshot $BRANCH-start --from $BRANCH")
fd = os.open("f", os.O_RDWR)
for offset, length in (0, 4096), (100, 24), (56, 4096):
    os.path.exists("f-journal")
    fcntl.lockf(fd, fcntl.LOCK_EX, 512, 1 << 30)  # both as SQLite does
    os.pwrite(fd, b"s", 0)
    os.fsync(fd)
    run("$TINE reset $BRANCH --to $BRANCH-start")
    reader = os.open("f", os.O_RDWR)  # it has the same pages, and no cut transaction
    os.pread(reader, 8192, 0)
    with contextlib.suppress(OSError):
        os.pwrite(fd, b"r" * length, offset)
        assert False, "the write was taken"
    assert os.pread(reader, 8192, 0) == b"." * 8192, (offset, length)
    fcntl.lockf(fd, fcntl.LOCK_UN)`)
	})
}
