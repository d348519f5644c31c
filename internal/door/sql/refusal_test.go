package sqldoor

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestARefusalHasOneCodeHoweverItIsReached(t *testing.T) {
	conn := startDoor(t, Config{}).connect(t, fork(t))
	detail := func(statement string) string {
		_, err := conn.Exec(t.Context(), statement)
		var said *pgconn.PgError
		require.ErrorAs(t, err, &said)
		require.Equal(t, sqlstate.Unsupported, said.Code, statement)
		return said.Detail
	}
	direct, other := detail(`SELECT lo_create(0)`), detail(`CREATE ROLE mine`)
	require.Regexp(t, `^(Tine refusal R\d+\.){2}$`, direct+other)
	require.NotEqual(t, direct, other)
	require.Equal(t, direct, detail(`DO $$ BEGIN EXECUTE 'SELECT lo_create(0)'; END $$`))
	require.Empty(t, detail(`SELECT 1 WHERE generate_series(1, 2) = 1`), "this one is PostgreSQL's own")
}
