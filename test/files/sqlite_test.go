package files

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// sqlitePrelude is for scripts that keep connections to db open through resets. Other is a process that runs some statements and exits.
const sqlitePrelude = `
import os, signal, sqlite3, subprocess
BRANCH = os.environ["BRANCH"]
def run(*words): return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
def snapshot(name="start"): run(os.environ["TINE"], "snapshot", BRANCH + name, "--from", BRANCH)
def reset(name="start"): run(os.environ["TINE"], "reset", BRANCH, "--to", BRANCH + name)
def kill_mount(): os.kill(int(os.environ["MOUNT"]), signal.SIGKILL)
def connect(): return sqlite3.connect("db", isolation_level=None, timeout=0)
def other(script): run("python3", "-c", "import sqlite3, sys; c = sqlite3.connect('db'); c.executescript(sys.argv[1]); c.close()", script)
def rows(connection):
    try: return "".join(v for v, in connection.execute("SELECT v FROM t"))
    except sqlite3.OperationalError: return "error"
`

func sqliteIn(t *testing.T, local bool, script string) string {
	t.Helper()
	v, b := newVictim(t), fork(t, "main")
	dir := v.mount(b, local)
	env := append(shared.AdminEnv(), "TINE="+shared.Bin, "BRANCH="+b.Name, fmt.Sprint("MOUNT=", v.pid()), "SCRIPT="+sqlitePrelude+script)
	return sh(t, dir, `python3 -c "$SCRIPT"`, env...)
}

// A pool's new connection shares the index of its old ones, which the reset has removed. With that it would write over another process's commit.
func TestAProcessWhoseIndexAResetRemovedMustCloseAllItsConnections(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		require.Equal(t, "error error\nerror error\nacd\n", sqliteIn(t, local, `
other("PRAGMA journal_mode = WAL; CREATE TABLE t (v); INSERT INTO t VALUES ('a')")
snapshot()
old = connect()
old.execute("INSERT INTO t VALUES ('b')")
reset()
kill_mount()
new = connect()
print(rows(old), rows(new))
other("INSERT INTO t VALUES ('c')")
print(rows(old), rows(new))
old.close(), new.close()
last = connect()
last.execute("INSERT INTO t VALUES ('d')")
print(rows(last))
run(os.environ["TINE"], "sync", ".")`))
	})
}

func TestCommitsAfterAResetRepeatNoCounter(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		for _, settings := range []string{"journal_mode = MEMORY", "page_size = 512", "page_size = 65536", "locking_mode = EXCLUSIVE"} {
			require.Equal(t, "abc\nade ok\nTrue\n", sqliteIn(t, local, `
PRAGMA = "PRAGMA `+settings+`;"
other(PRAGMA + "CREATE TABLE t (v); INSERT INTO t VALUES ('a')")
run("cp", "db", "copy")
snapshot()
other(PRAGMA + "INSERT INTO t VALUES ('b'); INSERT INTO t VALUES ('c')")
idle = connect()
print(rows(idle))
reset()
kill_mount()
run("cmp", "db", "copy")
other(PRAGMA + "INSERT INTO t VALUES ('d'); INSERT INTO t VALUES ('e')")
print(rows(idle), *idle.execute("PRAGMA integrity_check").fetchone())
print(run("sh", "-c", "cat copy >db; cmp copy db") == "")`), settings)
		}
	})
}

// Two histories have made as many commits, and as many changes of the schema.
func TestAnIdleConnectionTellsSiblingsApart(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"journal_mode = PERSIST", "page_size = 512", "page_size = 65536", "mmap_size = 1000000"} {
		require.Equal(t, "ab ab\nas as\nas\nno such table: old\nasc asc ok kept\n", sqliteIn(t, false, `
PRAGMA = "PRAGMA `+settings+`;"
other(PRAGMA + "CREATE TABLE t (v); INSERT INTO t VALUES ('a')")
snapshot()
run(os.environ["TINE"], "fork", BRANCH + "sibling", "--from", BRANCH + "start")
run(os.environ["TINE"], "run", BRANCH + "sibling", "--", "sh", "-ec", """sqlite3 db "INSERT INTO t VALUES ('s'); CREATE TABLE new AS SELECT 'kept' v"; cp db copy""")
run(os.environ["TINE"], "snapshot", BRANCH + "aside", "--from", BRANCH + "sibling")
idle, reader = connect(), sqlite3.connect("file:db?mode=ro", uri=True)
idle.executescript(PRAGMA + "INSERT INTO t VALUES ('b'); CREATE TABLE old (v)")
print(rows(idle), rows(reader))
reset("aside")
kill_mount()
print(rows(idle), rows(reader))
run("cmp", "db", "copy")
print(rows(idle))
assert run(os.environ["TINE"], "run", BRANCH, "--", "cmp", "db", "copy") == ""
try: idle.execute("DELETE FROM old")
except sqlite3.OperationalError as e: print(e)
idle.execute("INSERT INTO t VALUES ('c')")
print(rows(idle), rows(reader), *idle.execute("SELECT * FROM pragma_integrity_check, new").fetchone())`), settings)
	}
}

// Another process fills the kernel's pages with the snapshot's, so the transaction would need no request to read them.
func TestATransactionThatOnlyReadsGetsNothingFromAfterAReset(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"DELETE", "WAL"} {
		for _, after := range []string{"", "kill_mount()"} {
			require.Equal(t, "b\nerror\na\n", sqliteIn(t, false, `
cut = connect()
cut.executescript("PRAGMA journal_mode = `+mode+`; CREATE TABLE t AS SELECT 'a' v; CREATE TABLE u AS SELECT 'a' v")
snapshot()
other("BEGIN; UPDATE t SET v = 'b'; UPDATE u SET v = 'b'; COMMIT; PRAGMA wal_checkpoint")
print(*cut.execute("BEGIN").execute("SELECT v FROM u").fetchall()[0])
reset()
`+after+`
other("SELECT * FROM t, u")
print(rows(cut))
cut.rollback()
print(rows(cut))`), mode, after)
		}
	}
}

// A transaction is open at a reset. Whatever its connection tries next, none of what it had read lands.
func TestACutTransactionBringsNothingBack(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		for name, c := range map[string]struct{ before, after string }{
			"its rollback is from memory": {`cut.execute("PRAGMA journal_mode = MEMORY"); begin()`, ""},
			"a cursor keeps its lock":     {`cursor = cut.execute("SELECT * FROM t a, t b"); next(cursor)`, ""},
			"it never unlocks":            {`cut.execute("PRAGMA locking_mode = EXCLUSIVE"); rows(cut)`, ""},
			"the mount process dies":      {"begin()", "kill_mount()"},
			"it dies before any write":    {`cut.execute("BEGIN"); rows(cut)`, "kill_mount(); attempt(INSERT)"},
		} {
			t.Run(name, func(t *testing.T) {
				require.Regexp(t, `^ac*d ok\n$`, sqliteIn(t, local, `
INSERT = "INSERT INTO t VALUES ('c')"
def begin(): cut.execute("BEGIN"), cut.execute(INSERT)
def attempt(statement):
    try: cut.execute(statement)
    except sqlite3.OperationalError: pass
other("CREATE TABLE t (v); INSERT INTO t VALUES ('a')")
snapshot()
other("INSERT INTO t VALUES ('b')")
cut = connect()
`+c.before+`
reset()
`+c.after+`
for statement in "COMMIT", INSERT, INSERT, INSERT: attempt(statement)
cursor = None
cut.close()
other("INSERT INTO t VALUES ('d')")
print(rows(connect()), *connect().execute("PRAGMA integrity_check").fetchone())`))
			})
		}
	})
}

// The transaction's journal is whole, since it has no syncs to wait for. It must not be rolled back over what has landed.
// This writes to main, so it must not run beside the tests that expect main's forks to be empty.
func TestARebaseThatOvertakesATransactionVoidsItsJournal(t *testing.T) {
	for _, local := range []bool{false, true} {
		require.Contains(t, []string{"failed\nab\n", "conflict\nac\n"}, sqliteIn(t, local, `
def in_main(*words): run(os.environ["TINE"], "run", "main", "--", *words)
def bring(script):
    in_main("python3", "-c", "import sqlite3, sys; sqlite3.connect('db').executescript(sys.argv[1])", script)
    run(os.environ["TINE"], "rebase", BRANCH)
try:
    bring("CREATE TABLE t (v); INSERT INTO t VALUES ('a')")
    cut = connect()
    cut.executescript("PRAGMA synchronous = OFF; BEGIN; INSERT INTO t VALUES ('c')")
    try: bring("INSERT INTO t VALUES ('b')")
    except subprocess.CalledProcessError as e: print({3: "conflict"}[e.returncode])  # the branch has the journal already
    try: cut.execute("COMMIT")
    except sqlite3.OperationalError: print("failed")
    cut.close()
    print(rows(connect()))
finally: in_main("rm", "db")`), "local: %v", local)
	}
}

// SQLite refuses to write a database whose number has changed.
func TestAFileThatTwoMountsMakeToShareKeepsItsNumber(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	sh(t, mounted(t, b), `python3 -c "$SCRIPT"`, "OTHER="+mounted(t, b), `SCRIPT=
import os
first, second = (os.fstat(os.open(dir + "/db", os.O_RDWR | os.O_CREAT)).st_ino for dir in (".", os.environ["OTHER"]))
assert first == second`)
}
