package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

func landsWith(t *testing.T, source, target client.Branch, request api.MergeRequest) uint64 {
	t.Helper()
	request.Branch, request.Into, request.KeepSeconds = source.Name, target.Name, new(3600.0)
	reply, err := shared.Client.Merge(t.Context(), request)
	require.NoError(t, err)
	require.True(t, reply.Landed, "%+v", reply.Conflicts)
	return reply.ID
}

func excluding(table string) api.MergeRequest {
	return api.MergeRequest{Exclude: []api.Exclusion{{Store: branch.Rows, Name: table}}}
}

// However the two go on merging, each side keeps the table as it had it.
func TestAChangeThatIsLeftOutStaysOnItsSide(t *testing.T) {
	const shape = `SELECT attname::text, atttypid::regtype::text FROM pg_attribute WHERE attrelid = to_regclass('stock') AND attnum > 0 AND NOT attisdropped
		UNION ALL SELECT indexname::text, '' FROM pg_indexes WHERE tablename = 'stock' AND schemaname = 'public'
		UNION ALL SELECT conname::text, '' FROM pg_constraint WHERE conrelid = to_regclass('stock') AND contype = 'c'`
	for name, sql := range map[string]string{
		"drop":       `DROP TABLE stock`,
		"column":     `ALTER TABLE stock ADD note text DEFAULT 'x', DROP shelf`,
		"serial":     `ALTER TABLE stock ADD n serial`,
		"conversion": `ALTER TABLE stock ALTER price TYPE int USING price * 100`,
		"index":      `CREATE INDEX by_price ON stock (price); ALTER TABLE stock ADD CONSTRAINT positive CHECK (price > 0)`,
		"rename":     `ALTER TABLE stock RENAME price TO cost`,
		"again":      `DROP TABLE stock; CREATE TABLE stock (id serial PRIMARY KEY)`,
	} {
		for _, side := range []string{"main", "fork"} {
			t.Run(name+"/"+side, func(t *testing.T) {
				prepare(t, stock)
				a, b := shared.Branch(t, "main"), shared.Fork(t, "main")
				if side == "fork" {
					a, b = b, a
				}
				change(t, a, sql)
				state := func() (all [][]string) {
					for _, each := range []client.Branch{a, b} {
						s := connect(t, each.DatabaseURL())
						all = append(all, s.column("SELECT r::text FROM ("+shape+") r ORDER BY 1"))
						if len(all[len(all)-1]) > 0 {
							all = append(all, s.column("SELECT r::text FROM stock r ORDER BY 1"))
						}
						s.close()
					}
					return all
				}
				want := state()
				landsWith(t, a, b, excluding("stock"))
				for _, table := range []string{"first", "second"} {
					change(t, b, "CREATE TABLE "+table+" AS SELECT 1 AS n")
					landsIn(t, b, a)
					require.Equal(t, want, state())
					change(t, a, "ALTER TABLE "+table+" ADD m int")
					landsIn(t, a, b)
					require.Equal(t, want, state())
					requireRows(t, b, "TABLE "+table, "(1,)")
				}
			})
		}
	}
}

func TestWhatSinceASnapshotLeftOutLandsWithAWholeMerge(t *testing.T) {
	prepare(t, stock)
	main, prepared := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, prepared, `CREATE TABLE fixtures AS SELECT 1 AS n`)
	winner := shared.Fork(t, prepared.Name)
	change(t, winner, `CREATE TABLE scratch AS SELECT 2 AS n; UPDATE stock SET price = 0 WHERE id = 1`)
	snapshots, err := shared.Client.Branches(t.Context(), api.ForkRequest{From: winner.Name, Snapshot: true})
	require.NoError(t, err)
	checkpoint := snapshots[0]
	change(t, winner, `CREATE TABLE results AS SELECT 3 AS n`)
	landsWith(t, winner, main, api.MergeRequest{Since: checkpoint.Name})
	landsIn(t, main, winner)
	requireRows(t, winner, `SELECT * FROM fixtures, scratch, results`, "(1,2,3)")
	requireRows(t, main, `SELECT *, to_regclass('fixtures'), to_regclass('scratch') FROM results`, "(3,,)")

	editor := shared.Fork(t, "main")
	change(t, editor, `UPDATE stock SET price = 5 WHERE id = 1`)
	require.Len(t, tryInto(t, editor, winner).Conflicts, 1, "main never saw the winner's price")

	landsIn(t, winner, main)
	requireRows(t, main, `SELECT fixtures.*, scratch.*, results.*, price FROM fixtures, scratch, results, stock WHERE id = 1`, "(1,2,3,0)")
}

func TestSinceLeavesOutAnAncestorsSetval(t *testing.T) {
	prepare(t, `CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE notes (n int); CREATE SEQUENCE idle; CREATE SEQUENCE drawn`)
	main, prepared := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, prepared, `SELECT setval('idle', 2000000000), setval('drawn', 2000000000)`)
	change(t, prepared, `SELECT setval('orders_id_seq', 2000000000); INSERT INTO orders DEFAULT VALUES`)
	winner := shared.Fork(t, prepared.Name)
	change(t, winner, `INSERT INTO notes VALUES (nextval('drawn'))`)
	landsWith(t, winner, main, api.MergeRequest{Since: prepared.Name})
	requireRows(t, main, `SELECT nextval('orders_id_seq') < 1000000, nextval('idle') < 1000000, nextval('drawn') > n FROM notes`, "(t,t,t)")
}
