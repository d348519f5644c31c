package sqldoor

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestAParkedTransactionKeepsItsTables(t *testing.T) {
	door, id := startDoor(t, Config{PoolSize: 1}), fork(t)
	reader, other := door.connect(t, id), door.connect(t, id)
	exec(t, reader, "BEGIN")
	exec(t, reader, "SELECT FROM t")
	crowdOut(t, door)
	for _, sql := range []string{"LOCK t NOWAIT", "TRUNCATE t CASCADE", "DO $$ BEGIN TRUNCATE t CASCADE; END $$"} {
		requireCode(t, sqlstate.LockNotAvailable, <-start(t, other, "BEGIN; SET LOCAL lock_timeout = 50; "+sql))
		exec(t, other, "ROLLBACK")
	}
	exec(t, other, "BEGIN; LOCK t IN EXCLUSIVE MODE NOWAIT; COMMIT")
	truncated := start(t, other, "TRUNCATE t CASCADE")
	require.Equal(t, 3, value[int](t, reader, "SELECT count(*) FROM t"))
	exec(t, reader, "COMMIT")
	require.NoError(t, <-truncated)
}

func TestAnUpdateOfSettingsReturnsItsRows(t *testing.T) {
	through, direct := startDoor(t, Config{}).connect(t, branch.Main), connect(t, behind.URL())
	const set = " SET setting = '7MB' WHERE name = 'work_mem'"
	for _, sql := range []string{
		"UPDATE pg_settings" + set, "RESET work_mem",
		`UPDATE ONLY pg_catalog."pg_settings"` + set, "RESET work_mem",
		"UPDATE pg_settings" + set + " AND false",
		"UPDATE pg_settings" + set + "; SELECT 1 / 0",
		"SELECT 1 / 0; UPDATE pg_settings" + set,
		"UPDATE pg_settings SET setting = 'x' WHERE name = 'work_mem'; SET work_mem = '9MB'",
		"BEGIN", "UPDATE pg_settings" + set, "UPDATE pg_settings SET nothing = 1", "UPDATE pg_settings" + set, "ROLLBACK",
	} {
		for _, sql := range []string{sql, "SHOW work_mem"} {
			outcome := func(conn *pgx.Conn) []any {
				results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
				seen := []any{sqlstate.Of(err), conn.PgConn().TxStatus()}
				for _, result := range results {
					seen = append(seen, result.FieldDescriptions, result.Rows, result.CommandTag)
				}
				return seen
			}
			require.Equal(t, outcome(direct), outcome(through), sql)
		}
	}
}
