package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVirtualColumnsSurviveMainsWrites(t *testing.T) {
	if connect(t, shared.Plan.DatabaseURL()).column("SHOW server_version_num")[0] < "180000" {
		t.Skip("virtual columns came with PostgreSQL 18")
	}
	const columns = `(k int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2 + 0 * tableoid::int) VIRTUAL, home oid GENERATED ALWAYS AS (tableoid) VIRTUAL)`
	for name, change := range map[string]string{
		"update":   `UPDATE whole SET n = 0; UPDATE parted SET n = 0`,
		"truncate": `TRUNCATE whole, parted`,
		"drop":     `DROP TABLE whole, parted`,
	} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE whole `+columns+`; CREATE TABLE parted `+columns+` PARTITION BY RANGE (k);
				CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF parted DEFAULT;
				INSERT INTO whole VALUES (1, 1), (11, NULL), (20, 2000000000); INSERT INTO parted SELECT k, n FROM whole`)
			main, fork := connect(t, shared.Plan.DatabaseURL()), connect(t, shared.Fork(t, "main").DatabaseURL())
			const read = `SELECT concat_ws(' ', k, twice, home) FROM (TABLE whole UNION ALL TABLE parted) every WHERE k < 20 ORDER BY 1`
			want := main.column(read)
			main.must(change)
			require.Equal(t, want, fork.column(read))
			require.Contains(t, fork.outcome(`SELECT twice FROM whole WHERE k = 20`), "22003")
			require.Contains(t, fork.outcome(`SELECT twice FROM high`), "22003")
		})
	}
}
