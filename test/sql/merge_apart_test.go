package sql

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func tryInto(t *testing.T, source, target client.Branch) api.MergeReply {
	t.Helper()
	reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source.Name, Into: target.Name})
	require.NoError(t, err)
	return reply
}

func landsIn(t *testing.T, source, target client.Branch) {
	t.Helper()
	reply := tryInto(t, source, target)
	require.True(t, reply.Landed, "%s", reply.Conflicts)
}

func requireRows(t *testing.T, b client.Branch, query, want string) {
	t.Helper()
	require.Equal(t, []string{want}, connect(t, b.DatabaseURL()).column("SELECT coalesce(string_agg(r::text, ' ' ORDER BY r::text), '') FROM ("+query+") r"), "in %s", b.Name)
}

// Each side makes its change. Then the two meet by every route, and must come to the same.
func TestSchemaChangesTakeEveryRoute(t *testing.T) {
	const insert = `INSERT INTO stock (id, shelf, price) VALUES (3, 9, 30);`
	for _, c := range []struct{ name, ours, mains, query, want string }{
		{"main adds a column", insert, `ALTER TABLE stock ADD note text DEFAULT 'x'; UPDATE stock SET note = 'y' WHERE id = 1`, `TABLE stock`, "(1,7,10,y) (2,8,20,x) (3,9,30,x)"},
		{"main adds a column to many rows", insert, `INSERT INTO stock VALUES (4, 1, 1); ALTER TABLE stock ADD n int DEFAULT 5; ALTER TABLE stock ALTER n SET DEFAULT 6`, `SELECT id, n FROM stock WHERE id <> 3`, "(1,5) (2,5) (4,5)"},
		{"main adds a column that differs by row", `CREATE TABLE own (n int)`, `ALTER TABLE stock ADD n float8 DEFAULT random()`, `SELECT count(DISTINCT n) FROM stock`, "(2)"},
		{"main drops a column", `INSERT INTO stock VALUES (3, 9)`, `ALTER TABLE stock DROP price; DELETE FROM stock WHERE id = 1`, `TABLE stock`, "(2,8) (3,9)"},
		{"main widens a column", `CREATE TABLE own (n int)`, `ALTER TABLE stock ALTER price TYPE bigint; UPDATE stock SET price = 1e10 WHERE id = 1`, `TABLE stock`, "(1,7,10000000000) (2,8,20)"},
		{"main converts a column", `CREATE TABLE own (n int)`, `ALTER TABLE stock ALTER price TYPE int USING price * 100`, `TABLE stock`, "(1,7,1000) (2,8,2000)"},
		{"main fills a column", `CREATE TABLE own (n int)`, `ALTER TABLE stock ADD n serial`, `SELECT n FROM stock`, "(1) (2)"},
		{"main makes tables", insert, `CREATE TABLE tags (id serial PRIMARY KEY, tag text); INSERT INTO tags (tag) VALUES ('a'); CREATE TABLE notes AS SELECT 5 AS n;
			CREATE VIEW everything AS SELECT id, tag, n FROM tags, notes`, `TABLE everything`, "(1,a,5)"},
		{"main makes a materialized view", insert, `CREATE MATERIALIZED VIEW total AS SELECT sum(price) FROM stock`, `TABLE total`, "(30)"},
		{"we make a table", `CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE own (id serial PRIMARY KEY, m mood); INSERT INTO own (m) VALUES ('ok'); CREATE TABLE trail AS SELECT 5 AS n`,
			`ALTER TABLE stock ADD note text`, `SELECT * FROM own, trail`, "(1,ok,5)"},
		{"main dates its rows", insert, `ALTER TABLE stock ADD at timestamptz NOT NULL DEFAULT now()`, `SELECT count(at) FROM stock`, "(3)"},
		{"main makes an enum", insert, `CREATE TYPE mood AS ENUM ('ok', 'sad'); ALTER TABLE stock ADD m mood DEFAULT 'sad'`, `SELECT id, m FROM stock`, "(1,sad) (2,sad) (3,sad)"},
		{"main renames", insert, `ALTER TABLE stock RENAME price TO cost; ALTER TABLE stock RENAME TO goods; UPDATE goods SET cost = 0 WHERE id = 1`, `SELECT cost FROM goods`, "(0) (20) (30)"},
		{"main truncates", insert, `TRUNCATE stock`, `TABLE stock`, "(3,9,30)"},
		{"main makes partitions", insert, `CREATE TABLE days (day int PRIMARY KEY, item int REFERENCES stock) PARTITION BY RANGE (day);
			CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (9); INSERT INTO days VALUES (4, 1)`, `TABLE early`, "(4,1)"},
		{"we convert a column", `ALTER TABLE stock ALTER price TYPE int USING price * 100`, `CREATE TABLE other (n int)`, `TABLE stock`, "(1,7,1000) (2,8,2000)"},
		{"we widen a column", `ALTER TABLE stock ALTER price TYPE bigint; UPDATE stock SET price = 1e10 WHERE id = 1`, `ALTER TABLE stock DROP shelf`, `TABLE stock`, "(1,10000000000) (2,20)"},
		{"both add a column", `ALTER TABLE stock ADD a int DEFAULT 1; UPDATE stock SET a = 2 WHERE id = 2`, `ALTER TABLE stock ADD b int DEFAULT 3; CREATE INDEX ON stock (b)`,
			`SELECT id, a, b FROM stock`, "(1,1,3) (2,2,3)"},
	} {
		start := func(t *testing.T) (main, fork client.Branch) {
			prepare(t, stock)
			main, fork = shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, fork, c.ours)
			change(t, main, c.mains)
			return main, fork
		}
		// The merges that follow must find nothing left to argue over, however each branch stores things.
		settles := func(t *testing.T, main, fork client.Branch) {
			change(t, main, `CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)`)
			landsIn(t, main, fork)
			change(t, fork, `ALTER TABLE later ADD n int; INSERT INTO later VALUES (2, 2)`)
			landsIn(t, fork, main)
			for _, b := range []client.Branch{main, fork} {
				requireRows(t, b, c.query, c.want)
				requireRows(t, b, `TABLE later`, "(1,) (2,2)")
			}
		}
		t.Run(c.name+"/refresh", func(t *testing.T) {
			main, fork := start(t)
			landsIn(t, main, fork)
			requireRows(t, fork, c.query, c.want)
			landsIn(t, shared.Fork(t, fork.Name), main)
			settles(t, main, fork)
		})
		t.Run(c.name+"/trial", func(t *testing.T) {
			main, fork := start(t)
			trial := shared.Fork(t, "main")
			landsIn(t, fork, trial)
			requireRows(t, trial, c.query, c.want)
			landsIn(t, trial, main)
			settles(t, main, fork)
		})
	}
}

func TestARewrittenTableCannotSlipPast(t *testing.T) {
	prepare(t, stock)
	main, prepared := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, prepared, `UPDATE stock SET shelf = 0 WHERE id = 1`)
	winner := shared.Fork(t, prepared.Name)
	change(t, winner, `ALTER TABLE stock ALTER price TYPE int USING price * 100`)
	reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: winner.Name, Into: main.Name, Since: prepared.Name})
	require.NoError(t, err)
	require.Len(t, reply.Conflicts, 1, "the prepared branch's row would land with the rest")

	change(t, main, `ALTER TABLE stock ADD n serial`)
	require.Len(t, tryInto(t, main, prepared).Conflicts, 1, "main's copy would replace the prepared branch's row")
	requireRows(t, prepared, `TABLE stock`, "(1,0,10) (2,8,20)")
}

func TestABorrowedTableOutlivesEitherBranch(t *testing.T) {
	prepare(t, stock)
	winner, first, second := shared.Fork(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, winner, `CREATE TABLE own (id serial PRIMARY KEY); INSERT INTO own DEFAULT VALUES`)
	landsIn(t, winner, first)
	for _, step := range []struct{ gone, left client.Branch }{{first, winner}, {winner, second}} {
		landsIn(t, winner, second)
		require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{step.gone.Name}}))
		shared.AwaitPruning(t)
		shared.AwaitPruning(t)
		change(t, step.left, `INSERT INTO own DEFAULT VALUES`)
	}
	requireRows(t, second, `SELECT count(*) FROM own`, "(3)")

	third := shared.Fork(t, "main")
	landsIn(t, second, third)
	change(t, third, `CREATE TABLE more (n int)`)
	landsIn(t, third, second) // now each borrows from the other
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{second.Name, third.Name}}))
	require.Zero(t, shared.AwaitReclaim(t).Retired)
}

func TestRefreshingATableWithoutAKey(t *testing.T) {
	prepare(t, `CREATE TABLE trail (n int); INSERT INTO trail VALUES (1), (1)`)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, fork, `INSERT INTO trail VALUES (2), (3)`)
	landsIn(t, fork, main)
	change(t, main, `DELETE FROM trail WHERE n IN (1, 3); INSERT INTO trail VALUES (4)`)
	landsIn(t, main, fork)
	change(t, fork, `INSERT INTO trail VALUES (5)`)
	landsWith(t, fork, main, excluding("trail"))
	requireRows(t, fork, `TABLE trail`, "(2) (4) (5)")
	landsIn(t, main, fork)
	landsIn(t, fork, main)
	requireRows(t, fork, `TABLE trail`, "(2) (4) (5)")
	requireRows(t, main, `TABLE trail`, "(2) (4)")
}

func TestRevertingSchemaChanges(t *testing.T) {
	const setup = stock + `CREATE TABLE trail (n int); INSERT INTO trail VALUES (1);`
	for _, c := range []struct{ name, merged, later, query, want, refusal string }{
		{name: "additions", merged: `ALTER TABLE stock ADD n int; CREATE TABLE own (id serial); UPDATE stock SET n = 1, price = 0 WHERE id = 1; UPDATE trail SET n = 2`,
			later: `INSERT INTO stock VALUES (3, 9, 30)`, query: `SELECT stock.*, trail.n, to_regclass('own') FROM stock, trail`, want: "(1,7,10,1,) (2,8,20,1,) (3,9,30,1,)"},
		{name: "a written column", merged: `ALTER TABLE stock ADD n int`, later: `UPDATE stock SET n = 1`, refusal: "has written to it"},
		{name: "a written table", merged: `CREATE TABLE own (n int)`, later: `INSERT INTO own VALUES (1)`, refusal: "has written to it"},
		{name: "a changed row without a key", merged: `INSERT INTO trail VALUES (2)`, later: `UPDATE trail SET n = 3 WHERE n = 2`, refusal: "trail"},
		{name: "a dropped column, and a later write", merged: `ALTER TABLE stock DROP price`, later: `UPDATE stock SET shelf = 0 WHERE id = 1`, refusal: "stock"},
	} {
		for _, name := range []string{"main", "branch"} {
			t.Run(c.name+"/"+name, func(t *testing.T) {
				prepare(t, setup)
				target := shared.Branch(t, "main")
				if name == "branch" {
					target = shared.Fork(t, "main")
				}
				fork := shared.Fork(t, target.Name)
				change(t, fork, c.merged)
				merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(20.0)})
				require.NoError(t, err)
				change(t, target, c.later)
				reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID})
				switch {
				case c.refusal == "":
					require.True(t, reply.Landed, "%v %s", err, reply.Conflicts)
					requireRows(t, target, c.query, c.want)
				case err != nil:
					require.ErrorContains(t, err, c.refusal)
				default:
					require.NotEmpty(t, reply.Conflicts)
					require.Contains(t, reply.Conflicts[0].Table+reply.Conflicts[0].Detail, c.refusal)
				}
			})
		}
	}
}

// Each merge is reverted, and then that revert is, so whatever one side adds the other has to bring back.
func TestRevertingARevert(t *testing.T) {
	const setup = stock + `CREATE TABLE trail (n int); INSERT INTO trail VALUES (1); CREATE TABLE bins (id int PRIMARY KEY, item int REFERENCES stock); INSERT INTO bins VALUES (1, 1);`
	for _, c := range []struct {
		name, merged, between, after, query, was, want string
		onlyMain                                       bool
	}{
		{name: "a column", merged: `ALTER TABLE stock ADD n int; UPDATE stock SET n = 1 WHERE id = 1`, between: `INSERT INTO stock VALUES (3, 9, 30)`,
			query: `TABLE stock`, was: "(1,7,10) (2,8,20)", want: "(1,7,10,1) (2,8,20,) (3,9,30,)"},
		{name: "a filled column", merged: `ALTER TABLE stock ADD n int NOT NULL DEFAULT 5; ALTER TABLE stock ALTER n DROP DEFAULT; INSERT INTO stock VALUES (3, 9, 30, 6); CREATE INDEX ON stock (n)`,
			between: `UPDATE stock SET price = 0 WHERE id = 2`, query: `TABLE stock`, was: "(1,7,10) (2,8,20)", want: "(1,7,10,5) (2,8,0,5) (3,9,30,6)"},
		{name: "tables", merged: `CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE own (id serial PRIMARY KEY, m mood, item int REFERENCES stock); INSERT INTO own (m, item) VALUES ('ok', 1);
			CREATE TABLE notes AS SELECT 5 AS n UNION ALL SELECT 5`, after: `INSERT INTO own (m) VALUES ('ok')`,
			query: `SELECT m, item, n FROM own, notes`, want: "(ok,,5) (ok,,5) (ok,1,5) (ok,1,5)"},
		{name: "a column without a key", merged: `ALTER TABLE trail ADD m int DEFAULT 3; INSERT INTO trail VALUES (2, 4)`, query: `TABLE trail`, was: "(1)", want: "(1,3) (2,4)", onlyMain: true},
		{name: "a column of a new type", merged: `CREATE TYPE mood AS ENUM ('ok', 'sad'); ALTER TABLE stock ADD m mood; UPDATE stock SET m = 'sad' WHERE id = 1`,
			query: `TABLE stock`, was: "(1,7,10) (2,8,20)", want: "(1,7,10,sad) (2,8,20,)"},
		{name: "a dropped column", merged: `ALTER TABLE stock DROP price`, query: `SELECT * FROM stock, bins`, was: "(1,7,10,1,1) (2,8,20,1,1)", want: "(1,7,1,1) (2,8,1,1)", onlyMain: true},
		{name: "a conversion", merged: `ALTER TABLE stock ALTER price TYPE text USING price || '.00'`, query: `TABLE stock`, was: "(1,7,10) (2,8,20)", want: "(1,7,10.00) (2,8,20.00)", onlyMain: true},
		{name: "a dropped table", merged: `DROP TABLE bins`, query: `SELECT to_regclass('bins') IS NULL`, was: "(f)", want: "(t)"},
	} {
		for _, name := range []string{"main", "branch"} {
			if c.onlyMain && name != "main" {
				continue
			}
			t.Run(c.name+"/"+name, func(t *testing.T) {
				prepare(t, setup)
				target := shared.Branch(t, "main")
				if name == "branch" {
					target = shared.Fork(t, "main")
				}
				fork := shared.Fork(t, target.Name)
				change(t, fork, c.merged)
				reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(20.0)})
				require.NoError(t, err)
				revert := func() {
					reply, err = shared.Client.Revert(t.Context(), api.RevertRequest{Merge: reply.ID, KeepSeconds: new(20.0)})
					require.NoError(t, err)
					require.True(t, reply.Landed, "%s", reply.Conflicts)
				}
				revert()
				if c.was != "" {
					requireRows(t, target, c.query, c.was)
				}
				change(t, target, cmp.Or(c.between, "SELECT"))
				revert()
				change(t, target, cmp.Or(c.after, "SELECT"))
				requireRows(t, target, c.query, c.want)
				requireRows(t, shared.Fork(t, target.Name), c.query, c.want)
			})
		}
	}
}

func TestTwoRefreshedBranchesMeet(t *testing.T) {
	prepare(t, stock)
	main, a, b := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, main, `CREATE TABLE tags (id int PRIMARY KEY); INSERT INTO tags VALUES (1); ALTER TABLE stock ADD n int DEFAULT 1`)
	landsIn(t, main, b)
	change(t, main, `INSERT INTO tags VALUES (2); CREATE TABLE notes AS SELECT 5 AS note`)
	landsIn(t, main, a)
	change(t, a, `ALTER TABLE tags ADD name text; INSERT INTO tags VALUES (3, 'a')`)
	change(t, b, `INSERT INTO tags VALUES (4); UPDATE stock SET n = 2 WHERE id = 2`)
	landsIn(t, a, b)
	landsIn(t, b, main)
	for _, branch := range []client.Branch{b, main} {
		requireRows(t, branch, `TABLE tags`, "(1,) (2,) (3,a) (4,)")
		requireRows(t, branch, `SELECT n, note FROM stock, notes`, "(1,5) (2,5)")
	}
}
