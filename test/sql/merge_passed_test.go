package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

func TestASiblingsTriggerMissesOnlyTheRowsBeforeIt(t *testing.T) {
	const trigger = `CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.seen = true; RETURN NEW; END';
		CREATE TRIGGER see BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION see()`
	for _, c := range []struct{ name, sides, want string }{
		{"an earlier row", "ours", "(0,f) (1,f) (2,t)"},
		{"no earlier row", "", "(0,f) (2,t)"},
		{"one that has landed", "", "(0,f) (1,f) (2,t)"},
		{"the fork lands first", "", "(0,f) (1,f) (2,t)"},
	} {
		t.Run(c.name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY, seen bool DEFAULT false)`)
			main, sibling := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, main, `INSERT INTO t VALUES (0)`)
			fork := shared.Fork(t, "main")
			change(t, sibling, trigger)
			if c.name != "no earlier row" {
				change(t, fork, `INSERT INTO t VALUES (1)`)
			}
			if c.name == "one that has landed" {
				landsIn(t, fork, main)
			}
			landsIn(t, sibling, fork)
			change(t, fork, `CREATE TABLE later (n int); INSERT INTO t VALUES (2)`)
			if c.name != "the fork lands first" {
				landsIn(t, sibling, main)
			}
			require.True(t, settle(t, fork, main, c.sides).Landed)
			requireRows(t, main, `TABLE t`, c.want)
			change(t, fork, `INSERT INTO t VALUES (3)`)
			landsIn(t, fork, main)
		})
	}
}

func TestWhatSinceHasPassedOverIsAskedAboutOnce(t *testing.T) {
	prepare(t, `CREATE TABLE t (name text PRIMARY KEY)`)
	main, library, prepared := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, library, `INSERT INTO t VALUES ('early')`)
	landsIn(t, library, prepared)
	change(t, prepared, `INSERT INTO t VALUES ('prepared')`)
	for _, name := range []string{"first", "second"} {
		winner := shared.Fork(t, prepared.Name)
		change(t, library, `INSERT INTO t VALUES ('`+name+`')`)
		landsIn(t, library, winner)
		landsWith(t, winner, main, api.MergeRequest{Since: prepared.Name})
	}
	require.False(t, settle(t, library, main, "ours").Landed)
	require.True(t, settle(t, prepared, main, "theirs").Landed)
	landsIn(t, library, main)
	requireRows(t, main, `TABLE t`, "(first) (prepared) (second)")
}
