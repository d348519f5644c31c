package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// A stored column's function has been replaced. Main gets the values that the fork's updates have kept, or computed again.
func TestAMergeKeepsStoredColumns(t *testing.T) {
	const (
		replace = `CREATE OR REPLACE FUNCTION taxed(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + `
		table   = `CREATE TABLE t (id int PRIMARY KEY, a int, b int, note text, plain int GENERATED ALWAYS AS (a + b) STORED,
			x int GENERATED ALWAYS AS (taxed(a)) STORED, y int GENERATED ALWAYS AS (taxed(a + b)) STORED)`
		pass = `CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';`
	)
	for name, c := range map[string]struct{ setup, mains, forks string }{
		"plain":       {},
		"partitioned": {setup: ` PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (3); CREATE TABLE high PARTITION OF t DEFAULT`},
		"triggers":    {setup: `;` + pass + `CREATE CONSTRAINT TRIGGER later AFTER UPDATE ON t DEFERRABLE FOR EACH ROW EXECUTE FUNCTION pass()`},
		"main alters": {mains: `ALTER TABLE t ADD more int DEFAULT 1`},
		"fork alters": {forks: `ALTER TABLE t ADD more int DEFAULT 1; ALTER TABLE t RENAME note TO remark;`},
	} {
		t.Run(name, func(t *testing.T) {
			prepare(t, replace+`10';`+table+c.setup+`; INSERT INTO t SELECT generate_series(1, 7), 100, 200;`+replace+`20'`)
			main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, main, `SELECT;`+c.mains)
			change(t, fork, `UPDATE t SET note = 'paid' WHERE id < 7; UPDATE t SET a = 101 WHERE id = 2; UPDATE t SET b = 201 WHERE id = 3;
				UPDATE t SET a = a WHERE id = 4; UPDATE t SET b = b WHERE id = 5; DELETE FROM t WHERE id = 7; INSERT INTO t VALUES (8, 1, 1);`+c.forks)
			const query, want = `SELECT id, plain, x, y FROM t`, "(1,300,110,310) (2,301,121,321) (3,301,110,321) (4,300,120,320) (5,300,110,320) (6,300,110,310) (8,2,21,22)"
			requireRows(t, fork, query, want)
			reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name})
			require.NoError(t, err)
			require.True(t, reply.Landed, "%s", reply.Conflicts)
			require.Equal(t, 8, reply.Counts["rows"])
			requireRows(t, main, query, want)
			requireRows(t, main, `SELECT count(*) FROM t WHERE t::text LIKE '%paid%'`, "(6)")
		})
	}
}

// A branch reverts the merge that dropped a column's expression. No row may then disagree with it, whoever wrote that.
func TestAColumnThatIsGeneratedAgainAgreesWithItsRows(t *testing.T) {
	for name, c := range map[string]struct {
		expression, later string
		lands             bool
	}{
		"another value":       {"a * 2", `UPDATE t SET c = 77 WHERE id = 2`, false},
		"another input":       {"a * 2", `UPDATE t SET a = 77 WHERE id = 2`, false},
		"another column":      {"a * 2", `UPDATE t SET note = 'x' WHERE id = 2`, true},
		"a function":          {"twice(a)", `UPDATE t SET c = 77 WHERE id = 2`, false},
		"a function, no rows": {"twice(a)", `SELECT`, true},
	} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE FUNCTION twice(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 * 2; END';
				CREATE TABLE t (id int PRIMARY KEY, a int, note text, c int GENERATED ALWAYS AS (`+c.expression+`) STORED); INSERT INTO t VALUES (1, 1), (2, NULL)`)
			work := shared.Fork(t, "main")
			child := shared.Fork(t, work.Name)
			change(t, child, `ALTER TABLE t ALTER c DROP EXPRESSION; UPDATE t SET c = 5 WHERE id = 1`)
			merge := landsWith(t, child, work, api.MergeRequest{})
			change(t, work, c.later)
			reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merge})
			require.NoError(t, err)
			require.Equal(t, c.lands, reply.Landed, "%s", reply.Conflicts)
			if name != "another column" {
				return
			}
			change(t, child, `INSERT INTO t VALUES (3, 3, '', 6), (4, 4, '', 77)`)
			require.True(t, settle(t, child, work, "theirs").Landed)
			requireRows(t, work, `SELECT id, c FROM t`, "(1,2) (2,) (3,6)")
		})
	}
}
