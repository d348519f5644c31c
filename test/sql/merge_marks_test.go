package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func TestOursAsksBeforeItLeavesARowUnderTwoKeys(t *testing.T) {
	for sides, want := range map[string]string{"ours theirs": "(5,10)", "ours ours": "(1,11) (5,10)"} {
		for _, name := range []string{"main", "branch"} {
			t.Run(sides+"/"+name, func(t *testing.T) {
				prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10)`)
				target, source := shared.Branch(t, "main"), shared.Fork(t, "main")
				if name == "branch" {
					target = shared.Fork(t, "main")
				}
				change(t, source, `UPDATE t SET n = 11`)
				change(t, target, `UPDATE t SET id = 5`)
				require.True(t, settle(t, source, target, sides).Landed)
				requireRows(t, target, `TABLE t`, want)
			})
		}
	}
}

func TestARowThatTookAnothersKeyIsNotJoined(t *testing.T) {
	const remove, insert = `DELETE FROM t WHERE id = 1`, `INSERT INTO t VALUES (1, 'new', 0)`
	inTurn := func(statements ...string) func(*testing.T, client.Branch) client.Branch {
		return func(t *testing.T, b client.Branch) client.Branch {
			for _, sql := range statements {
				change(t, b, sql)
			}
			return b
		}
	}
	for way, replace := range map[string]func(*testing.T, client.Branch) client.Branch{
		"in turn":           inTurn(remove, insert, `UPDATE t SET name = 'newer' WHERE id = 1`),
		"at once":           inTurn(remove + ";" + insert),
		"as sets":           inTurn(`TRUNCATE t`, `INSERT INTO t SELECT id, 'new', 0 FROM generate_series(1, 300) id`, `UPDATE t SET name = 'newer'`),
		"before a new type": inTurn(remove, insert, `ALTER TABLE t ALTER name TYPE text`),
		"by a merge": func(t *testing.T, b client.Branch) client.Branch {
			landsIn(t, inTurn(remove, insert)(t, shared.Fork(t, b.Name)), b)
			return b
		},
		"in a child": func(t *testing.T, b client.Branch) client.Branch {
			change(t, b, remove)
			return inTurn(insert)(t, shared.Fork(t, b.Name))
		},
	} {
		for _, name := range []string{"main", "branch"} {
			t.Run(way+"/"+name, func(t *testing.T) {
				prepare(t, `CREATE TABLE t (id int PRIMARY KEY, name varchar(9), n int); INSERT INTO t SELECT id, 'old', 0 FROM generate_series(1, 300) id`)
				editor, replacer := shared.Fork(t, "main"), shared.Branch(t, "main")
				if name == "branch" {
					replacer = shared.Fork(t, "main")
				}
				change(t, editor, `UPDATE t SET n = 500 WHERE id = 1`)
				replacer = replace(t, replacer)
				for source, target := range map[string]string{editor.Name: replacer.Name, replacer.Name: editor.Name} {
					reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source, Into: target, Combine: true})
					require.NoError(t, err)
					require.Len(t, reply.Conflicts, 1, "%s into %s", source, target)
				}
			})
		}
	}
}

func TestARowThatTheirsKeepsGetsItsValueInANewColumn(t *testing.T) {
	for _, name := range []string{"main", "branch"} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY, name text, euros int); INSERT INTO t VALUES (1, 'a', 7), (2, 'b', 2)`)
			target, source := shared.Branch(t, "main"), shared.Fork(t, "main")
			if name == "branch" {
				target = shared.Fork(t, "main")
			}
			change(t, source, `ALTER TABLE t ADD cents int; UPDATE t SET cents = euros * 100; ALTER TABLE t DROP euros, ALTER cents SET NOT NULL`)
			change(t, target, `UPDATE t SET name = 'later' WHERE id = 1`)
			require.True(t, settle(t, source, target, "theirs").Landed)
			requireRows(t, target, `TABLE t`, "(1,later,700) (2,b,200)")
		})
	}
}
