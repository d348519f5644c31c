package sqldoor

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/retry"
)

// PostgreSQL folds these calls while the door asks it about the statement, in another database.
func TestCodeThatATranslationRunsCanBeStopped(t *testing.T) {
	conn := startDoor(t, Config{}).connect(t, fork(t))
	exec(t, conn, `CREATE FUNCTION spin() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN LOOP END LOOP; END';
		CREATE TABLE spun (n int); CREATE UNIQUE INDEX ON spun ((n + 1))`)
	const upsert = `INSERT INTO spun VALUES (1) ON CONFLICT ((n + spin())) DO NOTHING`
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // sooner than the other database's own limit
	defer cancel()
	for _, statement := range []string{upsert, `DO $$ BEGIN EXECUTE '` + upsert + `'; END $$`, `ALTER TABLE spun ADD m int DEFAULT spin()`} {
		exec(t, conn, `SET statement_timeout = 300`)
		_, err := conn.Exec(ctx, statement)
		require.ErrorContains(t, err, "statement timeout", statement)
		exec(t, conn, `RESET statement_timeout`)

		canceling, stop := context.WithCancel(ctx)
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			for retry.Sleep(canceling, 300*time.Millisecond) {
				_ = conn.PgConn().CancelRequest(ctx)
			}
		}()
		_, err = conn.Exec(ctx, statement)
		stop()
		<-stopped
		require.ErrorContains(t, err, "user request", statement)
	}
	_, err := conn.Exec(ctx, `BEGIN; SET LOCAL statement_timeout = 300; `+upsert)
	require.ErrorContains(t, err, "statement timeout")
	exec(t, conn, `ROLLBACK; INSERT INTO spun VALUES (1) ON CONFLICT ((n + 1)) DO NOTHING`)
}
