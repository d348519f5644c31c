package sql

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// held starts a statement, and returns once it waits for a lock. finish gives its SQLSTATE.
func held(t *testing.T, s, observer *session, sql string) (finish func() string) {
	reader := s.Exec(t.Context(), sql)
	require.Eventually(t, func() bool { return observer.column("SELECT pid FROM pg_locks WHERE NOT granted") != nil }, time.Minute, 10*time.Millisecond)
	return func() string { return sqlstate.Of(reader.Close()) }
}

func TestWhatNoRollbackUndoesIsNotRepeated(t *testing.T) {
	prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n float8); INSERT INTO t VALUES (1, 0); CREATE SEQUENCE s`)
	b := shared.Fork(t, "main")
	s, other, observer := connect(t, b.DatabaseURL()), connect(t, b.DatabaseURL()), connect(t, b.DatabaseURL())

	for _, race := range []struct{ before, want string }{{"SELECT", ""}, {"SELECT setseed(0.5)", "40001"}} {
		s.must(race.before)
		other.must("BEGIN; UPDATE t SET n = n + 1")
		finish := held(t, s, observer, "DO 'BEGIN PERFORM random(); UPDATE t SET n = n + 1; END'")
		other.must("COMMIT")
		require.Equal(t, race.want, finish(), race.before)
	}
	s.must("DO 'BEGIN CREATE TABLE draws_nothing (); END'")

	other.must("SELECT pg_advisory_lock(1)")
	finish := held(t, s, observer, "DO $$BEGIN PERFORM setval('s', last_value + 100) FROM s; PERFORM pg_advisory_xact_lock(1); CREATE TABLE late (); END$$")
	shared.Fork(t, b.Name)
	other.must("SELECT pg_advisory_unlock(1)")
	require.Equal(t, "40001", finish(), "the fork shares the position, so the setval stays")
	require.Equal(t, []string{"101"}, s.column("SELECT last_value FROM s"))

	for _, before := range []string{"ROLLBACK", "PERFORM ''now''::timestamptz"} {
		require.Equal(t, "error 0A000 [I]", s.outcome("DO 'BEGIN "+before+"; ALTER TABLE t ADD seen timestamptz DEFAULT now(); COMMIT; END'"), before)
	}
	s.must("DO 'BEGIN ROLLBACK; ALTER TABLE t ADD plain int DEFAULT 1 + 1; COMMIT; END'")
}
