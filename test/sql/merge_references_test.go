package sql

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func TestAMergeAsksBeforeItPartsAChildFromItsParent(t *testing.T) {
	const (
		remove = `DELETE FROM p WHERE id = 1`
		edit   = `UPDATE p SET name = 'anne' WHERE id = 1`
		swap   = `UPDATE p SET id = 9 WHERE id = 1; UPDATE p SET id = 1 WHERE id = 2; UPDATE p SET id = 2 WHERE id = 9`
		renew  = `DELETE FROM p WHERE id = 2; INSERT INTO p VALUES (2, 'eve')`
		adopt  = `INSERT INTO c VALUES (20, 2)`
	)
	for _, c := range []struct{ name, action, ours, theirs, sides, want string }{
		{"a cascade is kept out", "CASCADE", remove, edit, "theirs theirs", "(10,anne)"},
		{"a cascade lands", "CASCADE", remove, edit, "theirs ours", ""},
		{"a null is kept out", "SET NULL", remove, edit, "theirs theirs", "(10,anne)"},
		{"the parent goes too", "CASCADE", remove, edit, "ours", ""},
		{"the source swaps parents", "CASCADE", swap, adopt, "ours", "(10,ann) (20,ann)"},
		{"the target swaps parents", "CASCADE", adopt, swap, "theirs", "(10,ann)"},
		{"the source renews a parent", "CASCADE", renew, adopt, "theirs", "(10,ann) (20,bob)"},
		{"the target renews a parent", "CASCADE", adopt, renew, "ours", "(10,ann) (20,eve)"},
		{"the target loads a parent again", "CASCADE", adopt, `DELETE FROM p WHERE id = 2; INSERT INTO p VALUES (2, 'bob')`, "", "(10,ann) (20,bob)"},
	} {
		for _, name := range []string{"main", "branch"} {
			t.Run(c.name+"/"+name, func(t *testing.T) {
				prepare(t, `CREATE TABLE p (id int PRIMARY KEY, name text); INSERT INTO p VALUES (1, 'ann'), (2, 'bob');
					CREATE TABLE c (id int PRIMARY KEY, p int8 REFERENCES p ON UPDATE CASCADE ON DELETE `+c.action+`); INSERT INTO c VALUES (10, 1)`)
				target, source := shared.Branch(t, "main"), shared.Fork(t, "main")
				if name == "branch" {
					target = shared.Fork(t, "main")
				}
				change(t, source, c.ours)
				change(t, target, c.theirs)
				reply := settle(t, source, target, c.sides)
				require.True(t, reply.Landed, "%v", reply.Conflicts)
				requireRows(t, target, `SELECT c.id, name FROM c LEFT JOIN p ON p.id = c.p`, c.want)
			})
		}
	}
}

func TestTwoRefreshesOfOneViewConflict(t *testing.T) {
	for side, want := range map[string]string{"ours": "(1)", "theirs": "(2)"} {
		t.Run(side, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t`)
			source, target := shared.Fork(t, "main"), shared.Fork(t, "main")
			change(t, source, `INSERT INTO t VALUES (1); REFRESH MATERIALIZED VIEW total`)
			change(t, target, `INSERT INTO t VALUES (2), (3); REFRESH MATERIALIZED VIEW total`)
			require.True(t, settle(t, source, target, side).Landed)
			requireRows(t, target, `TABLE total`, want)
		})
	}
}

func TestAChildKeepsAParentThatItNamesByAUniqueValue(t *testing.T) {
	const (
		pass  = `UPDATE p SET code = 3 WHERE id = 1; UPDATE p SET code = 1 WHERE id = 2`
		reuse = `UPDATE p SET code = 3 WHERE id = 1; INSERT INTO p VALUES (5, 1, 'eve')`
		renew = `DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (1, 1, 'eve')`
		adopt = `INSERT INTO c VALUES (20, 1)`
	)
	for _, c := range []struct{ name, key, change, sides, want string }{
		{"it passes to another row", "PRIMARY KEY", pass, "ours", "bob"},
		{"it passes to a new row", "PRIMARY KEY", reuse, "ours", "eve"},
		{"it passes to an equal row", "PRIMARY KEY", pass + `; UPDATE p SET name = 'ann'`, "ours", "ann"},
		{"its row is renewed", "PRIMARY KEY", renew, "ours", "eve"},
		{"its row is edited", "PRIMARY KEY", `UPDATE p SET name = 'anne'`, "", "anne"},
		{"its row changes key", "PRIMARY KEY", `UPDATE p SET id = 9 WHERE id = 1; UPDATE p SET id = 1 WHERE id = 2`, "", "ann"},
		{"it passes to another row without a key", "", pass, "ours", "bob"},
		{"it passes to a new row without a key", "", reuse, "ours", "eve"},
		{"its row without a key is edited", "", `UPDATE p SET name = upper(name)`, "", "ANN"},
	} {
		t.Run(c.name, func(t *testing.T) {
			for _, way := range [][2]string{{"changer", "main"}, {"adopter", "main"}, {"main", "changer"}, {"main", "adopter"}} {
				t.Run(way[0]+" into "+way[1], func(t *testing.T) {
					prepare(t, `CREATE TABLE p (id int `+c.key+`, code int UNIQUE, name text); INSERT INTO p VALUES (1, 1, 'ann'), (2, 2, 'bob');
						CREATE TABLE c (id int PRIMARY KEY, p int8 REFERENCES p (code) ON UPDATE CASCADE)`)
					source, target, ours, theirs := shared.Fork(t, "main"), shared.Branch(t, "main"), c.change, adopt
					if way[0] == "main" {
						source, target = target, source
					}
					if way[0] == "adopter" || way[1] == "changer" {
						ours, theirs = theirs, ours
					}
					change(t, source, ours)
					change(t, target, theirs)
					reply := settle(t, source, target, c.sides)
					require.True(t, reply.Landed, "%v", reply.Conflicts)
					requireRows(t, target, `SELECT name FROM c JOIN p ON code = c.p`, "("+c.want+")")
				})
			}
		})
	}
}

func TestAChildKeepsItsParentThroughAMigration(t *testing.T) {
	const (
		pass     = `UPDATE p SET id = 3 WHERE id = 1; UPDATE p SET id = 1 WHERE id = 2;`
		edit     = `UPDATE p SET name = upper(name);`
		remove   = `DELETE FROM p WHERE id = 1;`
		insert   = `INSERT INTO p VALUES (1, 'eve', 1);`
		children = `CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p, n int);`
		adopt    = `INSERT INTO c VALUES (20, 1);`
		rewrite  = ` ALTER n TYPE numeric(9, 2) USING n + 1, ADD u uuid DEFAULT gen_random_uuid()`
	)
	for _, c := range []struct{ name, setup, changer, adopter, sides, want string }{
		{"parents are rewritten", children, pass + `ALTER TABLE p` + rewrite, adopt, "ours", "(bob)"},
		{"parents are edited and rewritten", children, edit + `ALTER TABLE p` + rewrite, adopt, "", "(ANN)"},
		{"parents are rewritten and filled", children, pass + `ALTER TABLE p ADD u uuid DEFAULT gen_random_uuid(); UPDATE p SET n = 7`, adopt, "ours", "(bob)"},
		{"their names are retyped", children + `UPDATE p SET n = 0`, pass + `ALTER TABLE p ALTER name TYPE varchar(9)`, adopt, "ours", "(bob)"},
		{"one is renewed before a rewrite", children, remove + insert + `ALTER TABLE p` + rewrite, adopt, "ours", "(eve)"},
		{"one is renewed across a rewrite", children, remove + `ALTER TABLE p` + rewrite + `;` + insert, adopt, "ours", "(eve)"},
		{"one is renewed after a rewrite", children, `ALTER TABLE p` + rewrite + `;` + remove + insert, adopt, "ours", "(eve)"},
		{"one is renewed between rewrites", children, `ALTER TABLE p` + rewrite + `;` + remove + insert + `ALTER TABLE p ALTER n TYPE int8 USING n + 1, ADD v uuid DEFAULT gen_random_uuid()`, adopt, "ours", "(eve)"},
		{"one is renewed between a rewrite and a wider key", children, remove + `ALTER TABLE p` + rewrite + `;` + insert + `ALTER TABLE p ALTER id TYPE int8`, adopt, "ours", "(eve)"},
		{"one is renewed and its key respelled", children, remove + insert + `ALTER TABLE p ALTER id TYPE numeric(8, 2)`, adopt, "ours", "(eve)"},
		{"parents are edited and their keys respelled", children, edit + `ALTER TABLE p ALTER id TYPE numeric(8, 2)`, adopt, "ours", "(ANN)"},
		{"keys are only respelled", children, `ALTER TABLE p ALTER id TYPE numeric(8, 2)`, adopt, "", "(ann)"},
		{"one is renewed between a rewrite and a key of another type", children, `ALTER TABLE p ALTER n TYPE int USING n + 0;` + remove + insert + `ALTER TABLE p ALTER id TYPE numeric(8, 2)`, adopt, "ours", "(eve)"},
		{"one is loaded again", children, remove + `INSERT INTO p VALUES (1, 'ann', 1); ALTER TABLE p ALTER n TYPE int8 USING n + 0`, adopt, "", "(ann)"},
		{"others come and go", children, `DELETE FROM p WHERE id = 2; INSERT INTO p VALUES (2), (3); ALTER TABLE p` + rewrite + `; INSERT INTO p VALUES (4);` + edit, adopt, "", "(ANN)"},
		{"parents are edited between rewrites", children, `ALTER TABLE p` + rewrite + `;` + edit + `ALTER TABLE p ADD v uuid DEFAULT gen_random_uuid()`, adopt, "", "(ANN)"},
		{"children are rewritten", children, pass, adopt + `ALTER TABLE c` + rewrite, "ours", "(bob)"},
		{"children are new", "", pass, children + adopt, "ours", "(bob)"},
		{"children are new, and parents edited", "", edit, children + adopt, "", "(ANN)"},
	} {
		for _, way := range []string{"changer into main", "adopter into main", "main into changer", "main into adopter"} {
			t.Run(c.name+"/"+way, func(t *testing.T) {
				prepare(t, `CREATE TABLE p (id int PRIMARY KEY, name text, n int); INSERT INTO p VALUES (1, 'ann', 1), (2, 'bob', 2);`+c.setup)
				source, target, inFork, onMain := shared.Fork(t, "main"), shared.Branch(t, "main"), c.changer, c.adopter
				if strings.Contains(way, "adopter") {
					inFork, onMain = onMain, inFork
				}
				change(t, source, inFork)
				change(t, target, onMain)
				if strings.HasPrefix(way, "main") {
					source, target = target, source
				}
				reply := settle(t, source, target, c.sides)
				require.True(t, reply.Landed, "%v", reply.Conflicts)
				requireRows(t, target, `SELECT name FROM c JOIN p ON p.id = c.p`, c.want)
			})
		}
	}
}

func TestARefreshOfAViewConflictsWithOneThatTheTargetInherited(t *testing.T) {
	for side, want := range map[string]string{"ours": "(1)", "theirs": "(2)"} {
		t.Run(side, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t`)
			main, source := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, source, `INSERT INTO t VALUES (1); REFRESH MATERIALIZED VIEW total`)
			change(t, main, `INSERT INTO t VALUES (2), (3)`)
			landsIn(t, source, shared.Fork(t, "main"))
			change(t, main, `REFRESH MATERIALIZED VIEW total`)
			target := shared.Fork(t, "main")
			require.True(t, settle(t, source, target, side).Landed)
			requireRows(t, target, `TABLE total`, want)

			landing, err := shared.Client.Queue("main").Land(t.Context(), api.MergeRequest{Branch: source.Name}, func(context.Context, client.Branch) error { return nil })
			require.NoError(t, err)
			require.True(t, landing.Landed, "main refreshes it again, so a trial is no obstacle: %v", landing.Conflicts)
			requireRows(t, main, `TABLE total`, "(3)")
		})
	}
}

func TestAChildAsksForAParentWhoseKeyIsConverted(t *testing.T) {
	for _, kind := range []string{"int", "int8"} {
		for _, way := range []string{"changer into main", "adopter into main", "main into changer", "main into adopter"} {
			t.Run(kind+"/"+way, func(t *testing.T) {
				prepare(t, `CREATE TABLE p (id int PRIMARY KEY, name text); INSERT INTO p VALUES (1, 'ann'), (2, 'bob'); CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p)`)
				source, target := shared.Fork(t, "main"), shared.Branch(t, "main")
				inFork, onMain := `DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (1, 'eve');
					ALTER TABLE p ALTER id TYPE `+kind+` USING id * 10; ALTER TABLE c ALTER p TYPE `+kind+` USING p * 10`, `INSERT INTO c VALUES (20, 1)`
				if strings.Contains(way, "adopter") {
					inFork, onMain = onMain, inFork
				}
				change(t, source, inFork)
				change(t, target, onMain)
				if strings.HasPrefix(way, "main") {
					source, target = target, source
				}
				require.NotEmpty(t, tryInto(t, source, target).Conflicts, "ann's child would be eve's")
			})
		}
	}
}
