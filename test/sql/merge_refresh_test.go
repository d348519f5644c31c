package sql

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

const days = `CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10);`

// A fork takes main's changes. Unless that is refused, it makes another, and then reads the same as main does once it has landed there.
func TestARefreshLeavesAForkWhole(t *testing.T) {
	const (
		moods   = `CREATE TYPE mood AS ENUM ('ok', 'sad'); CREATE TABLE t (id int PRIMARY KEY, m mood DEFAULT 'ok', ms mood[]); INSERT INTO t VALUES (1, 'ok', '{ok}');`
		relabel = `ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'`
		counted = `CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int); INSERT INTO t (n) VALUES (1);`
		doubled = `CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2) STORED); INSERT INTO t VALUES (1, 1);`
		total   = stock + `CREATE MATERIALIZED VIEW total AS SELECT sum(price) FROM stock;`
		audit   = `CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TRIGGER watch AFTER INSERT ON stock FOR EACH ROW EXECUTE FUNCTION note()`
		bins    = stock + `CREATE TABLE bins (id int PRIMARY KEY, item int REFERENCES stock);`
	)
	for _, c := range []struct{ name, setup, ours, mains, sides, refusal, then, query, want string }{
		{name: "a renamed label", setup: moods, mains: relabel, then: `INSERT INTO t (id) VALUES (2)`, query: `TABLE t`, want: "(1,fine,{fine}) (2,fine,)"},
		{name: "a renamed label in the fork's own table", setup: moods, ours: `CREATE TABLE own (m mood)`, mains: relabel, refusal: "column m"},
		{name: "a changed domain", setup: `CREATE DOMAIN small AS int CONSTRAINT low CHECK (VALUE < 5); CREATE TABLE t (id int PRIMARY KEY, n small);`,
			mains: `ALTER DOMAIN small DROP CONSTRAINT low`, then: `INSERT INTO t VALUES (1, 9)`, query: `TABLE t`, want: "(1,9)"},
		{name: "an array of a changed domain", setup: `CREATE DOMAIN small AS int CONSTRAINT low CHECK (VALUE < 5); CREATE TABLE t (id int PRIMARY KEY, n small[]);`,
			mains: `ALTER DOMAIN small DROP CONSTRAINT low`, then: `INSERT INTO t VALUES (1, '{9}')`, query: `TABLE t`, want: "(1,{9})"},
		{name: "a renamed identity sequence", setup: counted, mains: `ALTER SEQUENCE t_id_seq RENAME TO tickets`, then: `INSERT INTO t (n) VALUES (2)`, query: `SELECT n FROM t`, want: "(1) (2)"},
		{name: "a renamed input of a generated column", setup: doubled, ours: `INSERT INTO t VALUES (2, 2)`, mains: `ALTER TABLE t RENAME n TO once`, query: `TABLE t`, want: "(1,1,2) (2,2,4)"},
		{name: "a renamed partition key", setup: days, ours: `INSERT INTO days VALUES (1)`, mains: `ALTER TABLE days RENAME day TO at`,
			then: `INSERT INTO days VALUES (2); ALTER TABLE days ADD n int`, query: `SELECT at FROM early`, want: "(1) (2)"},
		{name: "a partition under the key's old name", setup: days, ours: `CREATE TABLE late PARTITION OF days FOR VALUES FROM (10) TO (20)`,
			mains: `ALTER TABLE days RENAME day TO at`, refusal: "partition late"},
		{name: "both narrow the default partition", setup: days + `CREATE TABLE a_rest PARTITION OF days DEFAULT;`, ours: `CREATE TABLE late PARTITION OF days FOR VALUES FROM (10) TO (20)`,
			mains: `CREATE TABLE later PARTITION OF days FOR VALUES FROM (20) TO (30)`, then: `INSERT INTO days VALUES (15), (25), (35)`, query: `TABLE a_rest`, want: "(35)"},
		{name: "a dropped partition that the fork wrote", setup: days, ours: `INSERT INTO days VALUES (1)`, mains: `DROP TABLE early`, sides: "ours", refusal: "no partition"},
		{name: "a rewritten parent", setup: bins, ours: `INSERT INTO bins VALUES (1, 2)`, mains: `DELETE FROM stock WHERE id = 1; ALTER TABLE stock ALTER price TYPE text`,
			query: `TABLE bins`, want: "(1,2)"},
		{name: "a refreshed view", setup: total, mains: `UPDATE stock SET price = 1; REFRESH MATERIALIZED VIEW total; UPDATE stock SET price = 5`, query: `TABLE total`, want: "(2)"},
		{name: "the fork's own refresh", setup: total, ours: `UPDATE stock SET price = 1; REFRESH MATERIALIZED VIEW total`, mains: `CREATE TABLE other (n int)`, query: `TABLE total`, want: "(2)"},
		{name: "a trigger that would have fired", setup: stock, ours: `INSERT INTO stock VALUES (3)`, mains: audit, refusal: "trigger watch"},
		{name: "a trigger that is waived", setup: stock, ours: `INSERT INTO stock VALUES (3)`, mains: audit, sides: "ours", query: `SELECT id FROM stock`, want: "(1) (2) (3)"},
		{name: "a trigger for other writes", setup: stock, ours: `UPDATE stock SET price = 0`, mains: audit, query: `SELECT price FROM stock`, want: "(0) (0)"},
		{name: "a rule", setup: stock, ours: `INSERT INTO stock VALUES (3)`, mains: `CREATE RULE quiet AS ON INSERT TO stock DO INSTEAD NOTHING`, refusal: "rules"},
		{name: "a collation", setup: `CREATE TABLE t (id int PRIMARY KEY, s text COLLATE "C"); INSERT INTO t VALUES (1, 'a'), (2, 'B');`,
			mains: `ALTER TABLE t ALTER s TYPE text COLLATE "en-x-icu"`, query: `SELECT min(s) FROM t`, want: "(a)"},
		{name: "a child by INHERITS", setup: stock, mains: `CREATE TABLE spare () INHERITS (stock); INSERT INTO spare VALUES (3)`, query: `SELECT id FROM stock`, want: "(1) (2) (3)"},
		{name: "row security", setup: stock, mains: `ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON stock USING (shelf = 7)`,
			query: `SELECT rowsecurity, policyname FROM pg_tables JOIN pg_policies USING (tablename)`, want: "(t,own)"},
		{name: "an unlogged table", setup: stock, mains: `ALTER TABLE stock SET UNLOGGED`, query: `SELECT relpersistence FROM pg_class WHERE relname = 'stock'`, want: "(u)"},
		{name: "a ledger's earlier entries", setup: `CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2), (3);`, ours: `INSERT INTO t VALUES (9)`,
			mains: `INSERT INTO t VALUES (4); DELETE FROM t WHERE n = 1; ALTER TABLE t ADD unit text DEFAULT 'kg'; UPDATE t SET n = 5 WHERE n = 4`,
			query: `TABLE t`, want: "(2,kg) (3,kg) (5,kg) (9,kg)"},
	} {
		t.Run(c.name, func(t *testing.T) {
			prepare(t, c.setup)
			main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, fork, c.ours)
			change(t, main, c.mains)
			reply := settle(t, main, fork, c.sides)
			if c.refusal != "" {
				require.Len(t, reply.Conflicts, 1)
				require.Contains(t, reply.Conflicts[0].Key+reply.Conflicts[0].Detail, c.refusal)
				return
			}
			require.True(t, reply.Landed, "%v", reply.Conflicts)
			change(t, fork, c.then)
			requireRows(t, fork, c.query, c.want)
			landsIn(t, fork, main)
			requireRows(t, main, c.query, c.want)
		})
	}
}

func TestARefreshOfAViewTravelsAndIsReverted(t *testing.T) {
	prepare(t, stock+`CREATE MATERIALIZED VIEW total AS SELECT sum(price) FROM stock`)
	main, first, second := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, second, `UPDATE stock SET price = 21 WHERE id = 2; REFRESH MATERIALIZED VIEW total`)
	change(t, main, `UPDATE stock SET price = 11 WHERE id = 1; REFRESH MATERIALIZED VIEW total`)
	landsIn(t, main, first)
	change(t, main, `UPDATE stock SET price = 15 WHERE id = 1; REFRESH MATERIALIZED VIEW total`)
	landsIn(t, main, first)
	conflicts := tryInto(t, first, second).Conflicts
	require.Len(t, conflicts, 1, "the second has refreshed it too")
	requireRows(t, second, `TABLE total`, "(31)")
	ours := []api.Choice{{Conflict: conflicts[0].ID, Take: branch.Ours}}
	landsWith(t, first, second, api.MergeRequest{Choices: ours})
	requireRows(t, second, `TABLE total`, "(35)")

	child := shared.Fork(t, second.Name)
	change(t, child, `UPDATE stock SET price = 16 WHERE id = 1; REFRESH MATERIALIZED VIEW total`)
	merged := landsWith(t, child, second, api.MergeRequest{})
	requireRows(t, second, `TABLE total`, "(37)")
	takesBack(t, merged)
	requireRows(t, second, `TABLE total`, "(35)")
}

const few = `CREATE FUNCTION few() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT (SELECT count(*) FROM stock) < 4; RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER few AFTER INSERT ON stock FOR EACH ROW EXECUTE FUNCTION few()`

func TestMainChecksWhatABranchTookUnchecked(t *testing.T) {
	prepare(t, stock+few)
	main, winner := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, winner, `INSERT INTO stock VALUES (3)`)
	change(t, main, `INSERT INTO stock VALUES (4)`)
	trial := shared.Fork(t, "main")
	require.True(t, settle(t, winner, trial, "ours").Landed)
	lines, _ := conflictsOf(t, trial, branch.MergeOptions{})
	require.Equal(t, []string{"rows constraint trigger few"}, lines)
}

func TestADiffAndADryRunCountTheRowsThatARewriteLoses(t *testing.T) {
	prepare(t, stock)
	fork := shared.Fork(t, "main")
	change(t, fork, `DELETE FROM stock; ALTER TABLE stock ALTER price TYPE int USING price + 0`)
	diff, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: fork.Name})
	require.NoError(t, err)
	require.Equal(t, 2, diff.Counts[branch.Rows])
	for _, dry := range []bool{true, false} {
		reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, DryRun: dry})
		require.NoError(t, err)
		require.Equal(t, 2, reply.Counts[branch.Rows])
	}
}

func TestAQueueLeavesConstraintTriggersToMain(t *testing.T) {
	prepare(t, stock+few)
	main, first, second := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, first, `INSERT INTO stock VALUES (3)`)
	change(t, second, `INSERT INTO stock VALUES (4)`)
	change(t, main, `UPDATE stock SET price = 0`)
	for _, winner := range []client.Branch{first, second} {
		landing, err := shared.Client.Queue("main").Land(t.Context(), api.MergeRequest{Branch: winner.Name}, func(context.Context, client.Branch) error { return nil })
		require.NoError(t, err)
		require.Equal(t, winner.Name == first.Name, landing.Landed, "%v", landing.Conflicts)
	}
}

func TestANewColumnLosesNoValueToRenamedLabels(t *testing.T) {
	prepare(t, people)
	relabeller, user := shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, relabeller, `ALTER TYPE role RENAME VALUE 'guest' TO 'visitor'`)
	change(t, relabeller, `ALTER TYPE role ADD VALUE 'admin'`)
	change(t, user, `CREATE TABLE own (kind role); INSERT INTO own VALUES ('guest')`)
	require.NotEmpty(t, tryInto(t, relabeller, user).Conflicts)
	require.NotEmpty(t, tryInto(t, user, relabeller).Conflicts)
	requireRows(t, user, `TABLE own`, "(guest)")
}

func TestOneSidesIndexOfAFunctionIsComputedOnTheOthersRows(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", "NULL"} {
		for value, lands := range map[string]bool{"5": true, "0": false} {
			t.Run(key+"/"+value, func(t *testing.T) {
				prepare(t, `CREATE TABLE t (id int `+key+`, a int); CREATE FUNCTION share(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 10 / $1'`)
				main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
				change(t, fork, `INSERT INTO t VALUES (1, `+value+`), (2, 0)`)
				change(t, fork, `DELETE FROM t WHERE id = 2`)
				change(t, main, `CREATE INDEX ON t (share(a))`)
				require.Equal(t, lands, tryInto(t, fork, shared.Fork(t, "main")).Landed)
				require.Equal(t, lands, tryInto(t, main, fork).Landed)
			})
		}
	}
}
