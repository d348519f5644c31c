package files

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sqlitePrelude is for scripts that keep a connection to db open through a rebase.
const sqlitePrelude = `
import os, sqlite3, subprocess
BRANCH = os.environ["BRANCH"]
def run(*words): return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
def connect(): return sqlite3.connect("db", isolation_level=None, timeout=0)
def rows(connection):
    try: return "".join(v for v, in connection.execute("SELECT v FROM t"))
    except sqlite3.OperationalError: return "error"
`

func sqliteIn(t *testing.T, local bool, script string) string {
	t.Helper()
	v, b := newVictim(t), fork(t, "main")
	dir := v.mount(b, local)
	env := append(shared.AdminEnv(), "TINE="+shared.Bin, "BRANCH="+b.Name, "SCRIPT="+sqlitePrelude+script)
	return sh(t, dir, `python3 -c "$SCRIPT"`, env...)
}

// A move replaces a database that it changes. The script says what each scenario demands, and test/bugs runs it with the programs hidden from the mount.
func TestSQLiteThroughResets(t *testing.T) {
	t.Parallel()
	script, err := filepath.Abs("testdata/sqlite_moves.py")
	require.NoError(t, err)
	for kind, local := range map[string]bool{"default": false, "local": true} {
		for _, way := range []struct {
			scenarios string
			kills     bool // the mount process, after the first reset
		}{
			{"changed", false}, {"busy", false}, {"idle unchanged sibling elsewhere unused locked descriptors paused readers unseen mapped", false},
			{"idle", true}, {"unchanged", true}, {"elsewhere", true}, {"unused", true}, {"locked", true}, {"paused", true},
		} {
			t.Run(fmt.Sprint(kind, way), func(t *testing.T) {
				t.Parallel()
				v, b := newVictim(t), fork(t, "main")
				dir, env := v.mount(b, local), append(shared.AdminEnv(), "TINE="+shared.Bin, "BRANCH="+b.Name, "SCRIPT="+script)
				if way.kills {
					env = append(env, fmt.Sprint("MOUNT=", v.pid()))
				}
				require.Equal(t, strings.Fields(way.scenarios), strings.Fields(sh(t, dir, `python3 "$SCRIPT" `+way.scenarios, env...)))
			})
		}
	}
}

func TestSQLiteThroughResetsInTwoMounts(t *testing.T) {
	t.Parallel()
	script, err := filepath.Abs("testdata/sqlite_moves.py")
	require.NoError(t, err)
	b := fork(t, "main")
	env := append(shared.AdminEnv(), "TINE="+shared.Bin, "BRANCH="+b.Name, "SCRIPT="+script, "OTHER="+mounted(t, b))
	require.Equal(t, "apart\nbusy\n", sh(t, mounted(t, b), `python3 "$SCRIPT" apart busy`, env...))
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

// Closing the journal commits it. Were the database's draft left behind, a fork would roll one transaction back over a far earlier state.
func TestAForkHasAnUnsyncedDatabaseAsOfItsJournal(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"small":    `db = connect()`,
		"no locks": `db = sqlite3.connect("file:db?nolock=1", uri=True, isolation_level=None)`,
		// The last of the journal is committed with a full draft of the database, and only the database is written after that.
		"large": `db = connect(); more = "PRAGMA cache_size = -99999; INSERT INTO u VALUES (zeroblob(12000000));"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, "ab ok\n", sqliteIn(t, false, `
more = ""
# It starts first, since a child that closes its copy of a descriptor commits the draft.
forker = subprocess.Popen(["sh", "-c", 'read _; "$TINE" fork "$BRANCH-fork" --from "$BRANCH" >&2'], stdin=subprocess.PIPE)
`+script+`
db.executescript(f"""PRAGMA synchronous = OFF; CREATE TABLE t (v); CREATE TABLE u (v); INSERT INTO t VALUES ('a');
    BEGIN; INSERT INTO t VALUES ('b'); {more} COMMIT; BEGIN; SELECT * FROM t""")
forker.communicate()
print(run(os.environ["TINE"], "run", BRANCH + "-fork", "--", "sqlite3", "db", "SELECT group_concat(v, '') || ' ' || integrity_check FROM t, pragma_integrity_check"))`))
		})
	}
}

// A connection whose locks do not reach the mount, as from gVisor, may be about to open its journal. Another program's locks say nothing of that.
func TestALockFromOutsideDoesNotLetAHiddenConnectionAtTheNewJournal(t *testing.T) {
	t.Parallel()
	require.Equal(t, "ESTALE\nac\n", sqliteIn(t, false, `
import errno
run("sqlite3", "db", "CREATE TABLE t (v); INSERT INTO t VALUES ('a')")
run(os.environ["TINE"], "snapshot", BRANCH + "-start", "--from", BRANCH)
hidden = sqlite3.connect("file:db?nolock=1", uri=True, isolation_level=None)
hidden.execute("INSERT INTO t VALUES ('b')")
run("sqlite3", "db", "SELECT * FROM t")
run(os.environ["TINE"], "reset", BRANCH, "--to", BRANCH + "-start")
try: open("db-journal", "w")
except OSError as error: print(errno.errorcode[error.errno])
hidden.close()
print(run("sqlite3", "db", ".timeout 10000", "INSERT INTO t VALUES ('c'); SELECT group_concat(v, '') FROM t"))`))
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

// This writes to main, so it must not run beside the tests that expect main's forks to be empty.
func TestARebaseEndsNoConnectionForAnotherMountsCommit(t *testing.T) {
	require.Equal(t, "abc\nabcd\nended\n", sqliteIn(t, false, `
tine, name = os.environ["TINE"], BRANCH + ".db"
def elsewhere(branch, statement): run(tine, "run", branch, "--", "sqlite3", name, statement)
def rows(): return db.execute("SELECT group_concat(v, '') FROM t").fetchone()[0]
db = sqlite3.connect(name, isolation_level=None)
db.executescript("CREATE TABLE t (v); INSERT INTO t VALUES ('a')")
elsewhere(BRANCH, "INSERT INTO t VALUES ('b')")
run(tine, "rebase", BRANCH)
run(tine, "rebase", BRANCH)
db.execute("INSERT INTO t VALUES ('c')")
print(rows())
elsewhere(BRANCH, "INSERT INTO t VALUES ('d')")
run(tine, "merge", BRANCH)
run(tine, "rebase", BRANCH)
print(rows())
elsewhere(BRANCH, "INSERT INTO t VALUES ('e')")
run(tine, "merge", BRANCH)
elsewhere("main", "INSERT INTO t VALUES ('f')")
run(tine, "rebase", BRANCH)
try: print(rows())
except sqlite3.OperationalError: print("ended")
run(tine, "run", "main", "--", "rm", name)`))
}

// The script says what each round demands. Its busy servers race the landing, and are left to runs by hand.
func TestSQLiteThroughLandings(t *testing.T) {
	t.Parallel()
	script, err := filepath.Abs("testdata/sqlite_landings.py")
	require.NoError(t, err)
	for _, ways := range []string{
		"later=idle,commit,passive,truncate,reopen",
		"later=idle,passive,truncate,reopen mode=wal act=read,read-only,clean",
		"later=truncate mode=wal first=passive act=write,write-to-log open=no",
		"later=commit mode=wal synchronous=normal act=write,write-to-log",
	} {
		t.Run(ways, func(t *testing.T) {
			t.Parallel()
			b := fork(t, "main")
			env := append(shared.AdminEnv(), "TINE="+shared.Bin, "BRANCH="+b.Name, "SCRIPT="+script)
			require.Equal(t, "10 rounds\n", sh(t, mounted(t, b), `python3 "$SCRIPT" 1 10 `+ways, env...))
		})
	}
}
