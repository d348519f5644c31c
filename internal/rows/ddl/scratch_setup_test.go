package ddl

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// Two nodes find at once that a scratch database is missing. The second sets it up again while the first is using it.
func TestASecondSetUpWaitsBehindTheDatabasesUser(t *testing.T) {
	ctx := t.Context()
	config, err := pgxpool.ParseConfig(postgrestest.Start(t))
	require.NoError(t, err)
	admin, err := new(conns.Group).Open(ctx, config)
	require.NoError(t, err)
	defer admin.Close()
	_, err = admin.Exec(ctx, `CREATE SCHEMA tine; CREATE FUNCTION tine.lock_key(int8) RETURNS int8 RETURN $1`)
	require.NoError(t, err)
	p := New(Config{Admin: admin, Password: "secret", Describe: `
		CREATE OR REPLACE VIEW tine.present AS SELECT; CREATE OR REPLACE FUNCTION tine.is_users(name) RETURNS bool RETURN $1 = 'public';`})
	require.NoError(t, p.setUp(ctx, 0, nil))
	first := &scratch{}
	defer first.close()
	ready, err := p.open(ctx, first, &surroundings{}, false)
	require.NoError(t, err)
	require.True(t, ready)

	second := make(chan error, 1)
	go func() { second <- p.setUp(ctx, 0, nil) }()
	require.Eventually(t, func() bool {
		waiting, _ := ask.One[bool](ctx, admin, `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype <> 'extend')`)
		return waiting
	}, 2*time.Minute, 10*time.Millisecond, "the second set-up never waited")
	_, err = first.conn.Exec(ctx, `TABLE tine.present`)
	require.NoError(t, err)
	first.release()
	require.NoError(t, <-second)
}
