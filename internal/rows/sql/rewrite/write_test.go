package rewrite

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const familySchema = `
	CREATE TABLE parents (id int PRIMARY KEY, name text UNIQUE, n int NOT NULL DEFAULT 0);
	CREATE TABLE children (id serial PRIMARY KEY, parent int REFERENCES parents);
	CREATE TABLE counter (n int);
	INSERT INTO parents VALUES (1, 'one'), (2, 'two');
	INSERT INTO counter VALUES (0)`

func TestNoUpdateIsLost(t *testing.T) {
	w := newWorld(t, familySchema, Options{})
	view := w.fork(w.root)
	var writers sync.WaitGroup
	for range 4 {
		s := w.open(view)
		writers.Go(func() {
			for range 25 {
				for _, sql := range []string{
					`UPDATE parents SET n = n + 1 WHERE id = 1`,
					`INSERT INTO parents VALUES (3, 'three', 1) ON CONFLICT (name) DO UPDATE SET n = parents.n + 1`,
					`UPDATE counter SET n = n + 1`,
				} {
					assert.Empty(t, s.outcome(sql), sql)
				}
			}
		})
	}
	writers.Wait()
	require.Equal(t, "100; 0; 100; 100", w.open(view).must(`(SELECT n FROM parents ORDER BY id) UNION ALL SELECT n FROM counter`))
}

// A snapshot hides what was committed after it, but constraints must not.
func TestRepeatableReadMeetsLaterCommits(t *testing.T) {
	w := newWorld(t, familySchema, Options{})
	for _, race := range []struct{ committed, later, want string }{
		{`INSERT INTO parents VALUES (3, 'x')`, `INSERT INTO parents VALUES (3, 'y')`, "23505"},
		{`INSERT INTO parents VALUES (3, 'x')`, `INSERT INTO parents VALUES (4, 'x')`, "23505"},
		{`INSERT INTO parents VALUES (3, 'x')`, `INSERT INTO parents VALUES (4, 'y')`, ""},
		{`INSERT INTO children (parent) VALUES (1)`, `DELETE FROM parents WHERE id = 1`, "23503"},
		{`DELETE FROM parents WHERE id = 1`, `INSERT INTO children (parent) VALUES (1)`, "40001"},
		{`UPDATE parents SET n = 1 WHERE id = 1`, `UPDATE parents SET n = 2 WHERE id = 1`, "40001"},
		{`UPDATE parents SET n = 1 WHERE id = 1`, `SELECT FROM parents WHERE id = 1 FOR SHARE`, "40001"},
		{`UPDATE parents SET n = 1 WHERE id = 1`, `UPDATE parents SET n = 2 WHERE id = 2`, ""},
		{`DELETE FROM counter`, `DELETE FROM counter`, "40001"},
	} {
		view := w.fork(w.root)
		s := w.open(view)
		s.must(`BEGIN ISOLATION LEVEL REPEATABLE READ`)
		s.must(`SELECT FROM parents`)
		w.open(view).must(race.committed)
		require.Equal(t, race.want, s.outcome(race.later), "%s, then %s", race.committed, race.later)
	}
}

func TestLargeWriteHoldsFewLocks(t *testing.T) {
	w := newWorld(t, familySchema, Options{})
	s := w.open(w.fork(w.root))
	s.must(`BEGIN`)
	s.must(`INSERT INTO parents SELECT n, n FROM generate_series(10, 1500) n`)
	require.Equal(t, "t", w.main.must(`SELECT count(*) < 300 FROM pg_locks WHERE locktype = 'advisory'`))
}

func TestAdvisoryLocksAreLimited(t *testing.T) {
	w := newWorld(t, familySchema, Options{})
	s := w.open(w.fork(w.root))
	require.Equal(t, "t t f", s.must(`SELECT pg_try_advisory_lock(1, 2), pg_advisory_unlock(1, 2), pg_advisory_unlock(4294967298)`))
	require.Equal(t, "53400", s.outcome(`SELECT pg_advisory_xact_lock(n) FROM generate_series(1, 1000000) n`))
}

func TestResetAllKeepsDeferredChecks(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, up int REFERENCES t INITIALLY DEFERRED)`, Options{})
	s := w.open(w.fork(w.root))
	for _, sql := range []string{`BEGIN`, `INSERT INTO t VALUES (1, 2)`, `RESET ALL`, `SELECT 1`} {
		s.must(sql)
	}
	require.Equal(t, "23503", s.outcome(`COMMIT`))
}

func TestBytesAreLimited(t *testing.T) {
	w := newWorld(t, `CREATE TABLE blobs (id serial PRIMARY KEY, data text)`, Options{MaxBytes: 1 << 20})
	s := w.open(w.fork(w.root))
	const write = `INSERT INTO blobs (data) VALUES (repeat('x', 300000))`
	for range 3 {
		s.must(write)
	}
	require.Equal(t, "53400", s.outcome(write))
	w.open(w.fork(w.root)).must(write)
}

func TestBranchesLeaveMainHalfOfASequence(t *testing.T) {
	w := newWorld(t, `CREATE SEQUENCE s MAXVALUE 100; SELECT setval('s', 20)`, Options{})
	s := w.open(w.fork(w.root))
	require.Equal(t, "2200H", s.outcome(`SELECT nextval('s') FROM generate_series(1, 1000)`))
	require.Equal(t, "61", w.main.must(`SELECT nextval('s')`))
}

func TestARunawayUsesOnlyItsOwnShareOfASequence(t *testing.T) {
	w := newWorld(t, `CREATE SEQUENCE s MAXVALUE 260000`, Options{})
	runaway, sibling := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	for range 3 { // each is rolled back, and counts all the same
		require.Equal(t, "2200H", runaway.outcome(`SELECT count(nextval('s')) FROM generate_series(1, 200000)`))
	}
	require.Equal(t, "2002", sibling.must(`SELECT nextval('s')`))
	require.Equal(t, "5001", runaway.must(`SELECT max(nextval('s')) FROM setval('s', 1), generate_series(1, 5000)`))
	require.Equal(t, "2003", w.main.must(`SELECT nextval('s')`))
}

func TestSnapshotRefusesWritesInFunctions(t *testing.T) {
	w := newWorld(t, familySchema, Options{})
	view := w.fork(w.root)
	view.ReadOnly = true
	s := w.open(view)
	for _, sql := range []string{`DELETE FROM parents`, `SELECT nextval('children_id_seq')`, `TRUNCATE counter`, `INSERT INTO counter VALUES (1)`} {
		require.Equal(t, sqlstate.ReadOnly, s.outcome(sql), sql)
		require.Equal(t, sqlstate.ReadOnly, s.outcome(`DO $$ BEGIN EXECUTE $q$`+sql+`$q$; END $$`), sql)
	}
}

// Should any text get past the rewriter, the role still reaches no table and no other branch's view.
func TestRoleAloneCannotChooseABranch(t *testing.T) {
	w := newWorld(t, familySchema, Options{})
	s, other := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	statement, err := s.branch.Rewrite(t.Context(), `DELETE FROM parents`, s.scope)
	require.NoError(t, err)
	signature, _, _ := strings.Cut(s.branch.Token, "|")
	_, body, _ := strings.Cut(other.branch.Token, "|")

	raw := dial(t, w.rewriter.ConnConfig())
	raw.must(`SELECT set_config('tine.context', $1, false)`, signature+"|"+body)
	for _, sql := range []string{statement.SQL, `SELECT FROM parents`, `SELECT FROM tine_rows.v1`, `SELECT tine_run.key()`, `SELECT FROM tine_run.installed`} {
		require.Equal(t, sqlstate.Denied, raw.outcome(sql), sql)
	}
}

func TestDynamicSQL(t *testing.T) {
	w := newWorld(t, familySchema, Options{})
	s := w.open(w.fork(w.root))
	s.must(`DO $$ BEGIN FOR i IN 1..2 LOOP EXECUTE format('UPDATE parents SET n = n + $1 WHERE id = %s', i) USING i * 10; END LOOP; END $$`)
	require.Equal(t, "10; 20", s.must(`SELECT n FROM parents ORDER BY id`))
	require.Equal(t, "0; 0", w.main.must(`SELECT n FROM parents`))
	for range maxMisses + 1 { // the limit is for one run of a statement
		s.must(`DO $$ BEGIN EXECUTE 'UPDATE counter SET n = ' || (SELECT n + 1 FROM counter); END $$`)
	}
	// No handler may turn a refusal into an answer.
	require.Equal(t, sqlstate.Unsupported, s.outcome(`DO $$ BEGIN EXECUTE 'SELECT ' || random(); EXCEPTION WHEN others THEN NULL; END $$`))
}

func TestDeepNestingIsRefused(t *testing.T) {
	w := newWorld(t, familySchema, Options{})
	s := w.open(w.fork(w.root))
	for _, repeated := range []string{" + 1", "::int", " UNION SELECT 1", " IS NULL", " + (1)"} {
		require.Equal(t, sqlstate.TooComplex, s.outcome("SELECT 1"+strings.Repeat(repeated, 100_000)), repeated)
	}
	// Just within the limit, each must be answered or refused without harm.
	s.outcome("SELECT 1" + strings.Repeat(" + 1", syntax.MaxDepth-20))
	for _, opening := range []string{"(SELECT ", "(SELECT 1 FROM parents WHERE true OR true AND NOT ", "abs(", "(SELECT 1, "} {
		for _, n := range []int{syntax.MaxDepth/syntax.BracketDepth - 90, 1400, 100_000} {
			s.outcome("SELECT " + strings.Repeat(opening, n) + "1" + strings.Repeat(")", n))
		}
	}
	s.outcome(strings.Repeat("SELECT *, * FROM (", 60) + "SELECT 1" + strings.Repeat(") s", 60) + " FOR UPDATE")
	s.outcome("SELECT FROM parents WHERE EXISTS (" + strings.Repeat("SELECT *, * FROM (", 60) + "SELECT 1" + strings.Repeat(") s", 60) + ")")
	require.Equal(t, "901", s.must("SELECT 1"+strings.Repeat(" + 1", 900)))
	require.Equal(t, "1", s.must("SELECT id FROM parents WHERE id IN (1"+strings.Repeat(", -1", 10_000)+")"))
}
