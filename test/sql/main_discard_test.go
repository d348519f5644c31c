package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// A discarded fork counts until reclaim has come round, and its sessions may still be open. No statement here gets a second try.
// Each round also meets the reclaim of the rounds before it.
func TestMainsDDLMeetsForksThatWereJustDiscarded(t *testing.T) {
	plain := connect(t, prepare(t, `SELECT`))
	main := connect(t, shared.Plan.DatabaseURL())
	both := func(statements ...string) {
		for _, statement := range statements {
			plain.must(statement)
			main.must(statement)
		}
	}
	const contents = `SELECT t::text FROM s.t UNION ALL SELECT p::text FROM s.p UNION ALL SELECT log::text FROM s.log ORDER BY 1`
	for range 6 {
		both(`CREATE SCHEMA s; CREATE TYPE s.mood AS ENUM ('low', 'high');
			CREATE TABLE s.t (id int PRIMARY KEY, m s.mood, n int, gone text); INSERT INTO s.t VALUES (1, 'low', 1, 'a');
			CREATE TABLE s.log AS SELECT 'high'::s.mood AS m;
			CREATE TABLE s.p (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE s.p1 PARTITION OF s.p FOR VALUES IN (1);
			CREATE TABLE s.rest PARTITION OF s.p DEFAULT; INSERT INTO s.p VALUES (1), (2)`)
		doomed := shared.Fork(t, "main")
		writer, idler := connect(t, doomed.DatabaseURL()), connect(t, doomed.DatabaseURL())
		idler.must(`CREATE TABLE s.own (m s.mood); INSERT INTO s.own VALUES ('low'); CREATE TEMP TABLE scrap AS SELECT m FROM s.t`)
		writer.must(`INSERT INTO s.log VALUES ('low'); INSERT INTO s.p VALUES (3)`)
		writer.must(`BEGIN; UPDATE s.t SET n = 7; TABLE s.p`)
		require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{doomed.Name}}))

		both(`ALTER TABLE s.t DROP gone`, `ALTER TABLE s.t ALTER n TYPE text`, `CREATE INDEX CONCURRENTLY ON s.t (n)`,
			`ALTER TYPE s.mood RENAME VALUE 'low' TO 'down'`, `TRUNCATE s.log`, `INSERT INTO s.log VALUES ('down')`, `DROP TABLE s.p1`)
		require.Contains(t, writer.outcome(`COMMIT; TABLE s.t`), "error")
		later := shared.Fork(t, "main")
		want, reader := plain.column(contents), connect(t, later.DatabaseURL())
		require.Equal(t, want, main.column(contents))
		require.Equal(t, want, reader.column(contents))
		require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{later.Name}}))
		both(`DROP TYPE s.mood CASCADE`, `DROP SCHEMA s CASCADE`)
	}
}
