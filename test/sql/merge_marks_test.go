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
		"before a choice": func(t *testing.T, b client.Branch) client.Branch {
			rival := inTurn(`UPDATE t SET name = 'rival' WHERE id = 1`)(t, shared.Fork(t, b.Name))
			require.True(t, settle(t, rival, inTurn(remove, insert)(t, b), "theirs").Landed)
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

func TestARevertedChangeOfKeyCountsOnlyForThoseWhoHadIt(t *testing.T) {
	const swap = `UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9`
	for _, name := range []string{"main", "branch"} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)`)
			target := shared.Branch(t, "main")
			if name == "branch" {
				target = shared.Fork(t, "main")
			}
			beforeRenewal := shared.Fork(t, target.Name)
			change(t, target, `DELETE FROM t WHERE id = 2`)
			change(t, target, `INSERT INTO t VALUES (2, 0, 0)`)
			older, taker, bad := shared.Fork(t, target.Name), shared.Fork(t, target.Name), shared.Fork(t, target.Name)
			change(t, bad, swap)
			landsIn(t, bad, taker)
			merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: bad.Name, Into: target.Name, KeepSeconds: new(600.0)})
			require.NoError(t, err)
			between := shared.Fork(t, target.Name)
			reverted, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID, KeepSeconds: new(0.0)})
			require.NoError(t, err)
			require.True(t, reverted.Landed)
			change(t, target, `UPDATE t SET a = 1`)
			shared.AwaitPruning(t)

			for who, c := range map[string]struct {
				client.Branch
				conflicts int
			}{"older": {older, 0}, "before a renewal": {beforeRenewal, 1}, "the taker": {taker, 2}, "the source": {bad, 2}, "in between": {between, 2}} {
				change(t, c.Branch, `UPDATE t SET b = 1`)
				for from, into := range map[string]string{c.Name: target.Name, target.Name: c.Name} {
					reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: from, Into: into, Combine: true, DryRun: true})
					require.NoError(t, err)
					require.Len(t, reply.Conflicts, c.conflicts, "%s, as the source: %t", who, from == c.Name)
				}
			}
		})
	}
}

func TestARowThatWasRenewedBeforeTheBaseIsJoined(t *testing.T) {
	for _, renewer := range []string{"main", "branch"} {
		for _, way := range []string{"inherited", "merged", "inherited before an exclusion"} {
			t.Run(way+"/"+renewer, func(t *testing.T) {
				prepare(t, `CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 9, 9)`)
				first, second := shared.Branch(t, "main"), shared.Fork(t, "main")
				if renewer == "branch" {
					first, second = second, first
				}
				change(t, first, `DELETE FROM t`)
				change(t, first, `INSERT INTO t VALUES (1, 0, 0)`)
				if way == "merged" {
					landsIn(t, first, second)
				} else {
					second = shared.Fork(t, first.Name)
				}
				if way == "inherited before an exclusion" {
					change(t, first, `INSERT INTO t VALUES (2)`)
					_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: first.Name, Into: second.Name, Exclude: excluding("t").Exclude})
					require.NoError(t, err)
				}
				change(t, first, `UPDATE t SET a = 1 WHERE id = 1`)
				change(t, second, `UPDATE t SET b = 1 WHERE id = 1`)
				for from, into := range map[string]string{first.Name: second.Name, second.Name: first.Name} {
					reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: from, Into: into, Combine: true, DryRun: true})
					require.NoError(t, err)
					require.Len(t, reply.Joined, 1, "%s into %s", from, into)
				}
			})
		}
	}
}
