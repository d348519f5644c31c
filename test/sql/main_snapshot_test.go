package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Reclaim drops a retired table's side tables at any time, and an older snapshot still has their row in tine.tables.
func TestMainChangesATableAfterReclaimHasPassedItsSnapshot(t *testing.T) {
	prepare(t, `CREATE TABLE gone AS SELECT 1 AS id; CREATE TABLE t AS SELECT 1 AS id, 2 AS extra`)
	main, reclaim := connect(t, shared.Plan.DatabaseURL()), connect(t, shared.Plan.DatabaseURL())
	shared.Fork(t, "main")
	main.must(`DROP TABLE gone`)
	fork := connect(t, shared.Fork(t, "main").DatabaseURL())
	main.must(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	reclaim.must(`SET tine.installing = on`)
	require.NotEmpty(t, reclaim.column(`SELECT tine.drop_side_tables(id) FROM tine.tables WHERE name = 'public.gone'`))
	main.must(`ALTER TABLE t DROP extra; COMMIT`)
	require.Equal(t, []string{"2"}, fork.column(`SELECT extra FROM t`))
}
