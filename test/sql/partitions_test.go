package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

const logs = `CREATE TABLE log (day int, line text) PARTITION BY RANGE (day);
	CREATE TABLE early PARTITION OF log FOR VALUES FROM (0) TO (10); INSERT INTO log VALUES (1, 'one');
	CREATE TABLE late (LIKE log); INSERT INTO late VALUES (11, 'eleven');
	GRANT SELECT ON early, late TO pg_monitor`

func TestAMergeMovesMainsOwnPartitions(t *testing.T) {
	prepare(t, logs)
	main, before, fork := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	const relations = `SELECT (oid, relacl) FROM pg_class WHERE relname IN ('early', 'late') ORDER BY oid`
	was := connect(t, main.DatabaseURL()).column(relations)
	change(t, fork, `ALTER TABLE log DETACH PARTITION early; ALTER TABLE log ATTACH PARTITION late FOR VALUES FROM (10) TO (20)`)
	lands(t, fork)
	require.Equal(t, was, connect(t, main.DatabaseURL()).column(relations))

	change(t, fork, `INSERT INTO early VALUES (2, 'two'); INSERT INTO log VALUES (12, 'twelve')`)
	lands(t, fork)
	const rows = `SELECT concat_ws(' ', (SELECT array_agg(day ORDER BY day) FROM log), (SELECT array_agg(day ORDER BY day) FROM early))`
	require.Equal(t, []string{"{11,12} {1,2}"}, connect(t, main.DatabaseURL()).column(rows))
	require.Equal(t, []string{"{1} {1}"}, connect(t, before.DatabaseURL()).column(rows))
}

func TestAMergeDoesNotLoseTheRowsOfAMovedPartition(t *testing.T) {
	prepare(t, logs)
	refilled, detached, attached := shared.Fork(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, refilled, `ALTER TABLE log DETACH PARTITION early; ALTER TABLE log ATTACH PARTITION early FOR VALUES FROM (0) TO (5)`)
	_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: refilled.Name})
	require.ErrorContains(t, err, "has no key")

	change(t, detached, `ALTER TABLE log DETACH PARTITION early`)
	change(t, attached, `ALTER TABLE log ATTACH PARTITION late FOR VALUES FROM (10) TO (20)`)
	change(t, shared.Branch(t, "main"), `INSERT INTO early VALUES (2, 'two'); INSERT INTO late VALUES (12, 'twelve')`)
	require.NotEmpty(t, shared.Merge(t, detached.Name).Conflicts)
	require.NotEmpty(t, shared.Merge(t, attached.Name).Conflicts)
}
