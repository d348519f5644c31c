package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

// settle merges once for each word of sides, taking that side of the one conflict that is left. It returns the last reply.
func settle(t *testing.T, source, target client.Branch, sides string) api.MergeReply {
	t.Helper()
	request := api.MergeRequest{Branch: source.Name, Into: target.Name}
	reply := tryInto(t, source, target)
	for side := range strings.FieldsSeq(sides) {
		require.Len(t, reply.Conflicts, 1, "before taking %s", side)
		request.Choices = append(request.Choices, api.Choice{Conflict: reply.Conflicts[0].ID, Take: branch.Side(side)})
		var err error
		reply, err = shared.Client.Merge(t.Context(), request)
		require.NoError(t, err)
	}
	return reply
}

func TestAChoiceTakesNoHalfOfAnUpdate(t *testing.T) {
	const (
		keyless = `CREATE TABLE t (n int); INSERT INTO t VALUES (1), (7);`
		keyed   = `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10), (7, 70);`
		child   = `CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2), (7); ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES p;`
		update  = `UPDATE t SET n = 2 WHERE n = 1;`
		rival   = `UPDATE t SET n = 3 WHERE n = 1;`
		remove  = `DELETE FROM t WHERE n = 1;`
	)
	for _, c := range []struct {
		name, setup, ours, then, theirs, sides, want string
		refused                                      bool
	}{
		{name: "both update, theirs", setup: keyless, ours: update, theirs: rival, sides: "theirs theirs", want: "(3) (7)"},
		{name: "both update, and both stay", setup: keyless, ours: update, theirs: rival, sides: "theirs ours", want: "(2) (3) (7)"},
		{name: "both update, ours", setup: keyless, ours: update, theirs: rival, sides: "ours", refused: true, want: "(3) (7)"},
		{name: "ours updates what theirs deletes", setup: keyless, ours: update, theirs: remove, sides: "ours", want: "(2) (7)"},
		{name: "ours deletes what theirs updates", setup: keyless, ours: remove, theirs: rival, sides: "theirs", want: "(3) (7)"},
		{name: "a deletion cannot find the update", setup: keyless, ours: remove, theirs: rival, sides: "ours", refused: true, want: "(3) (7)"},
		{name: "the new row lacks its parent", setup: keyless + child, ours: update, theirs: `DELETE FROM p WHERE id = 2`, sides: "theirs theirs", want: "(1) (7)"},
		{name: "a key is taken", setup: keyed, ours: `UPDATE t SET id = 4, n = 0 WHERE id = 1; DELETE FROM t WHERE id = 7`, then: `UPDATE t SET id = 5`,
			theirs: `INSERT INTO t VALUES (5, 50)`, sides: "theirs theirs", want: "(1,10) (5,50)"},
		{name: "a moved row is updated", setup: keyed, ours: `UPDATE t SET id = 5 WHERE id = 1`, theirs: `UPDATE t SET n = 11 WHERE id = 1`,
			sides: "theirs theirs", want: "(1,11) (7,70)"},
		{name: "the old key is used again", setup: keyed, ours: `UPDATE t SET id = 5, n = 0 WHERE id = 1; INSERT INTO t VALUES (1, 2)`, then: `UPDATE t SET n = 3 WHERE id = 1`,
			theirs: `INSERT INTO t VALUES (5, 50)`, sides: "theirs theirs", want: "(1,10) (5,50) (7,70)"},
		{name: "the old key is used again, and all are updated", setup: keyed, ours: `UPDATE t SET id = 5 WHERE id = 1; INSERT INTO t VALUES (1, 2)`, then: `UPDATE t SET n = 3`,
			theirs: `INSERT INTO t VALUES (5, 50)`, sides: "theirs theirs", want: "(1,10) (5,50) (7,3)"},
		{name: "the old key is used again, and deleted", setup: keyed, ours: `UPDATE t SET id = 5, n = 0 WHERE id = 1; INSERT INTO t VALUES (1, 2)`, then: `DELETE FROM t WHERE id = 1`,
			theirs: `INSERT INTO t VALUES (5, 50)`, sides: "theirs theirs", want: "(1,10) (5,50) (7,70)"},
		{name: "a moved row is updated, and its old key used again", setup: keyed, ours: `UPDATE t SET id = 5 WHERE id = 1`, then: `INSERT INTO t VALUES (1, 2)`,
			theirs: `UPDATE t SET n = 11 WHERE id = 1`, sides: "theirs theirs", want: "(1,11) (7,70)"},
		{name: "a moved row takes a deleted one's key", setup: keyed, ours: `DELETE FROM t WHERE id = 7`, then: `UPDATE t SET id = 7`,
			theirs: `UPDATE t SET n = 11 WHERE id = 1`, sides: "theirs theirs", want: "(1,11) (7,70)"},
		{name: "a deletion is no change of key", setup: keyed, ours: `DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (5, 0)`, theirs: `INSERT INTO t VALUES (5, 50)`,
			sides: "theirs", want: "(5,50) (7,70)"},
	} {
		for _, name := range []string{"main", "branch", "by way of a third", "from a child"} {
			if name == "from a child" && c.then == "" {
				continue
			}
			t.Run(c.name+"/"+name, func(t *testing.T) {
				prepare(t, c.setup)
				target, source := shared.Branch(t, "main"), shared.Fork(t, "main")
				if name == "branch" {
					target = shared.Fork(t, "main")
				}
				change(t, source, c.ours)
				if name == "from a child" {
					source = shared.Fork(t, source.Name)
				}
				change(t, source, c.then)
				if name == "by way of a third" {
					third := shared.Fork(t, "main")
					landsIn(t, source, third)
					source = third
				}
				change(t, target, c.theirs)
				reply := settle(t, source, target, c.sides)
				require.Equal(t, !c.refused, reply.Landed, "%v", reply.Conflicts)
				requireRows(t, target, `TABLE t`, c.want)
			})
		}
	}
}

func TestAChoiceTakesNoHalfOfMainsMoveFromAKeyThatItUsesAgain(t *testing.T) {
	prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10)`)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, main, `UPDATE t SET id = 5; INSERT INTO t VALUES (1, 2)`)
	change(t, fork, `INSERT INTO t VALUES (5, 50)`)
	require.True(t, settle(t, main, fork, "theirs theirs").Landed)
	requireRows(t, fork, `TABLE t`, "(1,10) (5,50)")
}

func TestRowsThatOneMergeChoseAreHalvesOnlyIfTheyWereWrittenTogether(t *testing.T) {
	const remove, add = `DELETE FROM t;`, `INSERT INTO t VALUES (5, 10)`
	for _, c := range []struct{ name, first, then, sides, want string }{
		{"apart", remove, add, "theirs", "(5,50)"},
		{"together", remove + add, "", "theirs theirs", "(1,10) (5,50)"},
	} {
		for _, side := range []branch.Side{branch.Ours, branch.Theirs} {
			t.Run(c.name+"/"+string(side), func(t *testing.T) {
				prepare(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10)`)
				main, winner, loser := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
				change(t, winner, c.first)
				change(t, winner, c.then)
				change(t, loser, `UPDATE t SET n = 0; INSERT INTO t VALUES (5, 0)`)
				change(t, main, `INSERT INTO t VALUES (5, 50)`)
				source, chooser := winner, loser
				if side == branch.Theirs {
					source, chooser = loser, winner
				}
				request := api.MergeRequest{Branch: source.Name, Into: chooser.Name}
				for _, conflict := range tryInto(t, source, chooser).Conflicts {
					request.Choices = append(request.Choices, api.Choice{Conflict: conflict.ID, Take: side})
				}
				reply, err := shared.Client.Merge(t.Context(), request)
				require.NoError(t, err)
				require.True(t, reply.Landed, "%v", reply.Conflicts)
				reply = settle(t, chooser, main, c.sides)
				require.True(t, reply.Landed, "%v", reply.Conflicts)
				requireRows(t, main, `TABLE t`, c.want)
			})
		}
	}
}

func TestARowThatTwoBranchesDeleteGoesOnce(t *testing.T) {
	prepare(t, `CREATE TABLE t (n int); INSERT INTO t VALUES (1)`)
	main, first, second := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, first, `DELETE FROM t`)
	change(t, second, `DELETE FROM t`)
	require.True(t, settle(t, first, second, "ours").Landed)
	landsIn(t, first, main)
	change(t, second, `INSERT INTO t VALUES (1)`)
	landsIn(t, second, main)
	for _, b := range []client.Branch{main, second} {
		requireRows(t, b, `TABLE t`, "(1)")
	}
}

func TestKeylessWritesMeetAColumnThatMainAdded(t *testing.T) {
	const (
		setup  = `CREATE TABLE t (item int, name text); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c');`
		writes = `DELETE FROM t WHERE item = 1; UPDATE t SET name = 'z' WHERE item = 2; INSERT INTO t VALUES (9, 'x'); DELETE FROM t WHERE item = 9`
	)
	for _, c := range []struct{ name, ours, mains, sides, query, want string }{
		{"a dropped default", writes, `ALTER TABLE t ADD n int NOT NULL DEFAULT 5; ALTER TABLE t ALTER n DROP DEFAULT`, "ours", `TABLE t`, "(2,z,5) (3,c,5)"},
		{"a later default", writes, `ALTER TABLE t ADD n int; ALTER TABLE t ALTER n SET DEFAULT 5`, "ours", `TABLE t`, "(2,z,) (3,c,)"},
		{"a new row beside a removal", `DELETE FROM t WHERE item = 1; INSERT INTO t VALUES (4, 'd')`, `ALTER TABLE t ADD trusted bool DEFAULT true; ALTER TABLE t ALTER trusted SET DEFAULT false`,
			"ours", `SELECT trusted FROM t WHERE item = 4`, "(t)"},
		{"a new row alone", `INSERT INTO t VALUES (4, 'd')`, `ALTER TABLE t ADD trusted bool DEFAULT true; ALTER TABLE t ALTER trusted SET DEFAULT false`,
			"", `SELECT trusted FROM t WHERE item = 4`, "(f)"},
		{"the same defaults", writes, `ALTER TABLE t ADD b bool DEFAULT true, ADD n numeric(4, 2) DEFAULT 1, ADD c char(3) DEFAULT 'x', ADD j jsonb DEFAULT '{"a":1}', ADD none text`,
			"", `SELECT item, b, n FROM t`, "(2,t,1.00) (3,t,1.00)"},
		{"a time", writes, `ALTER TABLE t ADD at timestamptz DEFAULT now()`, "", `SELECT count(*), count(DISTINCT at) FROM t`, "(2,1)"},
		{"another column dropped", `DELETE FROM t WHERE item = 1`, `ALTER TABLE t ADD n int DEFAULT 5; ALTER TABLE t ALTER n DROP DEFAULT, DROP name`, "", `TABLE t`, "(2,5) (3,5)"},
		{"filled in before a drop", `DELETE FROM t WHERE item = 1`, `ALTER TABLE t ADD n int DEFAULT 5; UPDATE t SET n = 6; ALTER TABLE t DROP name`, "", "", ""},
		{"a value for each row", `INSERT INTO t VALUES (9, 'x'); DELETE FROM t WHERE item IN (1, 9)`, `ALTER TABLE t ADD id uuid DEFAULT gen_random_uuid()`, "", `SELECT item FROM t`, "(2) (3)"},
		{"a row that main has filled in", writes, `ALTER TABLE t ADD n int DEFAULT 5; UPDATE t SET n = 6 WHERE item = 1`, "", "", ""},
	} {
		for _, name := range []string{"main", "trial"} {
			t.Run(c.name+"/"+name, func(t *testing.T) {
				prepare(t, setup)
				target, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
				change(t, fork, c.ours)
				change(t, target, c.mains)
				if name == "trial" {
					target = shared.Fork(t, "main")
				}
				if c.query == "" {
					require.False(t, settle(t, fork, target, "ours").Landed, "the deletion would be dropped")
					return
				}
				reply := settle(t, fork, target, c.sides)
				require.True(t, reply.Landed, "%v", reply.Conflicts)
				requireRows(t, target, c.query, c.want)
			})
		}
	}
}

func TestARevertsRefillKeepsMainsDeletions(t *testing.T) {
	for name, key := range map[string]string{"keyed": "PRIMARY KEY", "keyless": ""} {
		for _, migration := range []string{`ALTER name TYPE varchar(20)`, `ALTER n TYPE text USING n || '.'`, `DROP n`} {
			t.Run(name+"/"+migration, func(t *testing.T) {
				prepare(t, `CREATE TABLE t (id int `+key+`, name varchar(10), n int); INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3)`)
				main, editor, reader := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
				change(t, editor, `UPDATE t SET name = 'z' WHERE id = 1`)
				change(t, main, `DELETE FROM t WHERE id = 1`)
				migrator := shared.Fork(t, "main")
				change(t, migrator, `ALTER TABLE t `+migration)
				merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: migrator.Name, KeepSeconds: new(20.0)})
				require.NoError(t, err)
				reverted, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID})
				require.NoError(t, err)
				require.True(t, reverted.Landed, "%v", reverted.Conflicts)

				require.NotEmpty(t, tryInto(t, editor, main).Conflicts)
				landsIn(t, main, reader)
				requireRows(t, reader, `TABLE t`, "(2,b,2) (3,c,3)")
			})
		}
	}
}

func TestAKeylessRowThatWasMergedMeetsANewColumn(t *testing.T) {
	prepare(t, `CREATE TABLE t (n int)`)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, fork, `INSERT INTO t VALUES (1)`)
	landsIn(t, fork, main)
	change(t, main, `ALTER TABLE t ADD at timestamptz DEFAULT now()`)
	change(t, fork, `UPDATE t SET n = 2`)
	landsIn(t, fork, main)
	requireRows(t, main, `SELECT n FROM t`, "(2)")
}

func TestBothHalvesOfADeclinedChangeOfKeyTravelBack(t *testing.T) {
	for name, c := range map[string]struct{ theirs, want string }{
		"the new key is taken": {`INSERT INTO t VALUES (2, 'bob')`, "(1,ann) (2,bob)"},
		"the row is edited":    {`UPDATE t SET name = 'anne'`, "(1,anne)"},
	} {
		for _, into := range []string{"main", "branch"} {
			t.Run(name+"/"+into, func(t *testing.T) {
				prepare(t, `CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'ann')`)
				target, source := shared.Branch(t, "main"), shared.Fork(t, "main")
				if into == "branch" {
					target = shared.Fork(t, "main")
				}
				change(t, source, `UPDATE t SET id = 2`)
				change(t, target, c.theirs)
				require.True(t, settle(t, source, target, "theirs theirs").Landed)
				landsIn(t, target, source)
				landsIn(t, source, target)
				requireRows(t, source, `TABLE t`, c.want)
				requireRows(t, target, `TABLE t`, c.want)
			})
		}
	}
}
