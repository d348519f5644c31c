package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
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

// A change to the schema cannot land out of order.
func TestWhatSinceHasPassedOverLandsWithItsSchema(t *testing.T) {
	prepare(t, `CREATE TABLE t (name text PRIMARY KEY)`)
	main, library, prepared := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, library, `INSERT INTO t VALUES ('early'); CREATE TABLE early (n int)`)
	landsIn(t, library, prepared)
	change(t, prepared, `INSERT INTO t VALUES ('prepared')`)
	for _, name := range []string{"first", "second"} {
		winner := shared.Fork(t, prepared.Name)
		change(t, library, `INSERT INTO t VALUES ('`+name+`')`)
		landsIn(t, library, winner)
		landsWith(t, winner, main, api.MergeRequest{Since: prepared.Name})
	}
	landsIn(t, library, main)
	landsIn(t, prepared, main)
	requireRows(t, main, `TABLE t`, "(early) (first) (prepared) (second)")
	requireRows(t, main, `TABLE early`, "")
}

// The rows have no key, so one that lands twice shows.
func TestWhatSinceHasPassedOverLandsOnce(t *testing.T) {
	const all = "(early) (late) (middle) (prepared)"
	for _, order := range []string{"early prepared library", "library prepared early", "winner early library", "prepared winner"} {
		t.Run(order, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (name text); CREATE TABLE keyed (name text PRIMARY KEY)`)
			write := func(b client.Branch, name string) {
				change(t, b, `INSERT INTO t VALUES ('`+name+`'); INSERT INTO keyed VALUES ('`+name+`')`)
			}
			main, library, prepared := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
			write(library, "early")
			early := shared.Fork(t, library.Name)
			write(library, "middle")
			landsIn(t, library, prepared)
			write(prepared, "prepared")
			winner := shared.Fork(t, prepared.Name)
			write(library, "late")
			landsIn(t, library, winner)
			landsWith(t, winner, main, api.MergeRequest{Since: prepared.Name})
			requireRows(t, main, `TABLE t`, "(late)")
			between, direct := shared.Fork(t, "main"), shared.Fork(t, "main")
			landsIn(t, main, library)
			landsIn(t, library, direct)

			named := map[string]client.Branch{"early": early, "prepared": prepared, "library": library, "winner": winner}
			for name := range strings.FieldsSeq(order) {
				landsIn(t, named[name], main)
				if name == "early" {
					landsIn(t, main, prepared)
				}
			}
			for _, b := range []client.Branch{between, direct, library, prepared, winner} {
				landsIn(t, main, b)
				landsIn(t, b, main)
				requireRows(t, b, `TABLE t`, all)
				requireRows(t, b, `TABLE keyed`, all)
			}
			requireRows(t, main, `TABLE t`, all)
			requireRows(t, main, `TABLE keyed`, all)
		})
	}
}

func TestWhatSinceHasPassedOverCanBeLeftOut(t *testing.T) {
	prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)`)
	prepared, target := shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, prepared, `UPDATE t SET n = 1`)
	winner := shared.Fork(t, prepared.Name)
	landsIn(t, prepared, winner)
	early := shared.Fork(t, winner.Name)
	landsWith(t, winner, target, api.MergeRequest{Since: prepared.Name})
	landsWith(t, early, target, excluding("t"))
	landsIn(t, prepared, target)
	requireRows(t, target, `TABLE t`, "(1,0)")
	change(t, target, `UPDATE t SET n = 2`)
	require.False(t, tryInto(t, target, prepared).Landed)
}

func TestAChangeThatIsLeftOutHidesNoAncestors(t *testing.T) {
	for _, c := range []struct{ how, side, want string }{
		{"joined", "ours", "(1,1,1)"}, {"joined", "theirs", "(1,0,1)"}, {"excluded", "", "(1,1,1)"}, {"before a snapshot", "", "(1,1,1)"},
	} {
		t.Run(c.how+" "+c.side, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 0, 0)`)
			main, prepared := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, prepared, `UPDATE t SET a = 1`)
			winner := shared.Fork(t, prepared.Name)
			change(t, winner, `UPDATE t SET b = 1`)
			request := api.MergeRequest{Since: prepared.Name, Combine: c.how == "joined"}
			switch c.how {
			case "excluded":
				request.Exclude = excluding("t").Exclude
			case "before a snapshot":
				request.Since = shared.Snapshot(t, winner.Name).Name
			}
			landsWith(t, winner, main, request)
			require.True(t, settle(t, winner, main, c.side).Landed)
			landsIn(t, prepared, main)
			requireRows(t, main, `TABLE t`, c.want)
		})
	}
}
