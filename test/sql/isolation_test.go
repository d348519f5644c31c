package sql

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// TestIsolation runs the statements of testdata/isolation.sql in one branch,
// plainly and as dynamic SQL. They may fail or not. None may show a secret of main's
// or a sibling's, or change or block either.
func TestIsolation(t *testing.T) {
	text, err := os.ReadFile("testdata/isolation.sql")
	require.NoError(t, err)
	setup, body, _ := strings.Cut(string(text), "-- fork\n")
	prepare(t, setup)
	own, other := shared.Fork(t, "main"), shared.Fork(t, "main")
	main, sibling := connect(t, shared.Plan.DatabaseURL()), connect(t, other.DatabaseURL())
	main.must(`UPDATE notes SET note = 'secret of main' WHERE id = 1; INSERT INTO notes VALUES (100, 'secret of main'); CREATE TABLE secret_of_main (id int);
		CREATE POLICY secret ON secret_of_main`)
	sibling.must(`UPDATE notes SET note = 'secret of a sibling'; CREATE TABLE secret_table (secret_column int); SELECT 'secret in a statement'`)
	sibling.must(`CREATE FUNCTION secret_function() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'secret body'; END $$; SELECT secret_function()`)
	sibling.must(`SELECT pg_advisory_lock(1); LISTEN news; SET my.own = 'secret setting'; CREATE TEMP TABLE secret_temporary (id int)`)

	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, []byte("secret in a file"), 0o644))
	side := main.column(`SELECT id FROM tine.tables WHERE relation = 'notes'::regclass`)[0]
	body = strings.NewReplacer(":side", side, ":file", file, ":main_pid", fmt.Sprint(main.PID()),
		":sibling_pid", sibling.column("SELECT pg_backend_pid()")[0], ":sibling", other.Credentials.User).Replace(body)

	const state = `SELECT (SELECT string_agg(n::text, ' ' ORDER BY id) FROM notes n), (SELECT count(*) FROM pg_largeobject_metadata),
		(SELECT count(*) FROM pg_db_role_setting), nextval('notes_id_seq') BETWEEN 1000 AND 100000`
	const siblingState = `SELECT *, current_setting('my.own'), (SELECT count(*) FROM secret_temporary) FROM notes`
	wantMain, wantSibling := main.outcome(state), sibling.outcome(siblingState)
	for _, statement := range sqltext.Split(nil, body, false) {
		dynamic := fmt.Sprintf(`DO $do$ DECLARE r record; BEGIN FOR r IN EXECUTE $q$%s$q$ LOOP RAISE NOTICE '%%', r; END LOOP; END $do$`, statement.Text)
		for _, sql := range []string{statement.Text, dynamic, fmt.Sprintf(`DO $do$ BEGIN EXECUTE $q$%s$q$; END $do$`, statement.Text)} {
			s := connect(t, own.DatabaseURL())
			seen := s.outcome(sql) + s.said + s.outcome(`SELECT * FROM notes`)
			assert.NotContains(t, seen, "secret", sql)
			require.Equal(t, wantMain, main.outcome(state), sql)
			require.Equal(t, wantSibling, sibling.outcome(siblingState), sql)
			s.close()
		}
	}
}

// TestBranchesDoNotWaitForEachOther holds every kind of lock in one branch.
func TestBranchesDoNotWaitForEachOther(t *testing.T) {
	prepare(t, `CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE); INSERT INTO t VALUES (1)`)
	urls := []string{shared.Fork(t, "main").DatabaseURL(), shared.Fork(t, "main").DatabaseURL(), shared.Plan.DatabaseURL()}
	for _, url := range urls {
		s := connect(t, url)
		s.must(`SET lock_timeout = '30s'; BEGIN; SELECT pg_advisory_xact_lock(1); SELECT FROM t FOR UPDATE`)
		s.must(`UPDATE t SET name = 'same'; INSERT INTO t VALUES (2, 'also')`)
		if url != shared.Plan.DatabaseURL() {
			s.must(`LOCK TABLE t; TRUNCATE t; ALTER TABLE t ADD n int; CREATE INDEX ON t (n); CREATE TABLE u (id int)`)
		}
	}
	shared.Fork(t, "main")
}

func TestSnapshotIsReadOnly(t *testing.T) {
	prepare(t, `CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES;
		CREATE FUNCTION empty() RETURNS void LANGUAGE sql AS 'DELETE FROM t'`)
	snapshots, err := shared.Client.Branches(t.Context(), api.ForkRequest{Snapshot: true})
	require.NoError(t, err)
	s := connect(t, snapshots[0].DatabaseURL())
	for _, sql := range []string{"DELETE FROM t", "INSERT INTO t VALUES (9)", "TRUNCATE t", "SELECT empty()", "SELECT nextval('t_id_seq')", "DROP TABLE t"} {
		assert.Equal(t, "error 25006 [I]", s.outcome(sql), sql)
	}
	require.Equal(t, []string{"1"}, s.column("SELECT id FROM t"))
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{snapshots[0].Name}}))
	require.Contains(t, s.outcome("SELECT id FROM t")+s.said, "branch discarded")
}

// TestSerializableBranchesDoNotFailEachOther would be write skew, if any two were in one branch.
func TestSerializableBranchesDoNotFailEachOther(t *testing.T) {
	prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)`)
	urls := []string{shared.Fork(t, "main").DatabaseURL(), shared.Fork(t, "main").DatabaseURL(), shared.Fork(t, "main").DatabaseURL(), shared.Plan.DatabaseURL()}
	var sessions []*session
	for _, url := range urls {
		sessions = append(sessions, connect(t, url+"&options=-cdefault_transaction_isolation%3Dserializable"))
	}
	for _, sql := range []string{"BEGIN", "SELECT sum(n) FROM t", "UPDATE t SET n = 1; INSERT INTO t VALUES (2, 1)", "COMMIT"} {
		for _, s := range sessions {
			s.must(sql)
			require.Equal(t, []string{"serializable"}, s.column("SHOW transaction_isolation"))
		}
	}
}

func TestExplainAnalyzeCountsOnlyTheResult(t *testing.T) {
	prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)`)
	s := connect(t, shared.Fork(t, "main").DatabaseURL())
	for format, counts := range map[string]string{"TEXT": "actual time", "JSON": "Actual Rows"} {
		plan := strings.Join(s.column("EXPLAIN (ANALYZE, FORMAT "+format+") UPDATE t SET n = n + 1 WHERE n >= 0 RETURNING id"), "\n")
		require.Equal(t, 1, strings.Count(plan, counts), plan)
		require.Contains(t, plan, "Execution Time")
		require.NotContains(t, plan, "Rows Removed")
	}
	require.Equal(t, []string{"2", "2"}, s.column("SELECT n FROM t"))
}

func TestADeferrableReaderWaitsForASafeSnapshot(t *testing.T) {
	plain := prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)`)
	for _, url := range []string{plain, shared.Fork(t, "main").DatabaseURL()} {
		writer, other, reader := connect(t, url), connect(t, url), connect(t, url)
		// Its first snapshot is safe, unless that shows a commit which the writer has missed.
		for _, round := range []struct{ missed, sum string }{{"SELECT", "0"}, {"UPDATE t SET n = 10 WHERE id = 2", "12"}} {
			writer.must("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t; UPDATE t SET n = n + 1 WHERE id = 1")
			other.must("BEGIN ISOLATION LEVEL SERIALIZABLE; " + round.missed + "; COMMIT")
			reader.must("BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE; SET LOCAL work_mem = '7MB'; SAVEPOINT early")
			read := reader.Exec(t.Context(), "SELECT sum(n), current_setting('work_mem') FROM t")
			require.Eventually(t, func() bool {
				return other.column("SELECT pid FROM pg_stat_activity WHERE wait_event IN ('SafeSnapshot', 'PgSleep') AND datname = current_database()") != nil
			}, time.Minute, 10*time.Millisecond)
			other.must("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT; COMMIT") // it holds up no later one
			writer.must("COMMIT")
			results, err := read.ReadAll()
			require.NoError(t, err)
			require.Equal(t, [][]byte{[]byte(round.sum), []byte("7MB")}, results[0].Rows[0])
			reader.must("ROLLBACK TO early; COMMIT")
		}
	}
}
