package files

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// failurePrelude has commits fail for a while, since a local mount owns the branch. The mount process then dies, so its heir must know of it.
const failurePrelude = `
def fails(call, *args):
    try: call(*args)
    except OSError as e: return e.errno == errno.EBUSY
def lose_drafts():
    run(f"$TINE mount --local $BRANCH {FAULTS}/owner")
    try: run(f"! $TINE sync {os.getcwd()}")
    finally: run(f"$TINE unmount {FAULTS}/owner")
    os.kill(MOUNT, signal.SIGKILL)
`

func TestAFailedCommitConcernsItsWriters(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ script, want string }{
		"an overwriter waits for its fsync": {`
writer, idle = os.open("f", os.O_WRONLY), os.open("f", os.O_WRONLY)
os.pwrite(writer, b"L", 0)
lose_drafts()
assert fails(os.pwrite, writer, b"x", 1) and fails(os.ftruncate, writer, 0)
assert fails(os.fsync, idle) and fails(os.fsync, fd), "each vouches for the lost write"
later = os.open("f", os.O_WRONLY)
for i, other in enumerate((idle, later)):
    os.pwrite(other, b"o", 2 + i)
    os.fsync(other)
assert fails(os.close, os.dup(writer)) and fails(os.pwrite, writer, b"x", 1) and fails(os.fsync, writer)
os.pwrite(writer, b"w", 4)
os.close(writer)`, "..oow"},
		"a child's close is not the writer's": {`
writer = os.open("f", os.O_WRONLY)
os.pwrite(writer, b"L", 0)
lose_drafts()
subprocess.run(["true"])
assert fails(os.close, writer)`, "....."},
		"a log goes on": {`
log = os.open("f", os.O_WRONLY | os.O_APPEND)
os.write(log, b"L")
lose_drafts()
assert fails(os.write, log, b"x")
os.write(log, b"a")
assert fails(os.close, log)`, ".....a"},
		"a store can be made again": {`
store(0); store(1)
lose_drafts()
assert fails(mapping.flush)
store(0)
mapping.flush()`, "m...."},
		"SQLite keeps the commits that its lost index had": {`
import sqlite3
db = sqlite3.connect("db", isolation_level=None)
db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t (n); INSERT INTO t VALUES (1)")
run(f"$TINE sync {os.getcwd()}")
db.execute("INSERT INTO t VALUES (2)")
store(0)
lose_drafts()
db.execute("INSERT INTO t VALUES (3)")
db.close()
rows = sqlite3.connect("db").execute("SELECT n FROM t").fetchall()
assert rows == [(1,), (2,), (3,)], rows`, "....."},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := forkWithFile(t, strings.Repeat(".", 5))
			storeIn(t, b, failurePrelude+c.script)
			require.Equal(t, c.want, committed(t, b, "f"))
		})
	}
}

func TestAnHeirDoesNotRepeatAnErrorThatWasGiven(t *testing.T) {
	t.Parallel()
	storeIn(t, forkWithFile(t, "."), `
run("$TINE snapshot $BRANCH-start --from $BRANCH")
os.pwrite(fd, b"w", 0)
run("$TINE reset $BRANCH --to $BRANCH-start")
with contextlib.suppress(OSError): os.fsync(fd)
os.kill(MOUNT, signal.SIGKILL)
os.fsync(fd)`)
}
