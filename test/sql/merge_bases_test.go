package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// oneChange makes something in the table stock or beside it, and undoes that. Its query counts what it made.
type oneChange struct{ name, table, made, undone, query string }

var oneChanges = []oneChange{
	{"a table", "extra", `CREATE TABLE extra (id int PRIMARY KEY)`, `DROP TABLE extra`, `SELECT count(to_regclass('extra'))`},
	{"a column", "stock", `ALTER TABLE stock ADD extra int`, `ALTER TABLE stock DROP extra`,
		`SELECT count(*) FROM pg_attribute WHERE attrelid = 'stock'::regclass AND attname = 'extra'`},
	{"an index", "stock", `CREATE INDEX extra ON stock (price)`, `DROP INDEX extra`, `SELECT count(to_regclass('extra'))`},
	{"a default", "stock", `ALTER TABLE stock ALTER shelf SET DEFAULT 77`, `ALTER TABLE stock ALTER shelf DROP DEFAULT`,
		`SELECT count(*) FROM information_schema.columns WHERE table_name = 'stock' AND column_default = '77'`},
}

func withEach(t *testing.T, changes []oneChange, test func(t *testing.T, c oneChange, main, a, b client.Branch)) {
	for _, c := range changes {
		t.Run(c.name, func(t *testing.T) {
			prepare(t, stock)
			test(t, c, shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main"))
		})
	}
}

func takesBack(t *testing.T, merge uint64) {
	t.Helper()
	reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merge})
	require.NoError(t, err)
	require.True(t, reply.Landed, "%s", reply.Conflicts)
}

// The sibling's merge also brings a later cut of main, which has never had the change.
func TestAChangeLandsThoughItsUndoingWasLeftOut(t *testing.T) {
	withEach(t, oneChanges, func(t *testing.T, c oneChange, main, a, b client.Branch) {
		change(t, a, c.made)
		landsIn(t, a, b)
		change(t, b, c.undone)
		landsWith(t, b, a, excluding(c.table))
		landsIn(t, a, main)
		requireRows(t, main, c.query, "(1)")
		landsIn(t, main, b)
		requireRows(t, b, c.query, "(0)")
	})
}

// Here it is main that took the change and undid it.
func TestAChangeThatMainUndidStaysUndone(t *testing.T) {
	withEach(t, oneChanges[1:], func(t *testing.T, c oneChange, main, a, _ client.Branch) {
		change(t, a, c.made)
		landsIn(t, a, main)
		change(t, main, c.undone)
		landsWith(t, shared.Fork(t, "main"), a, excluding(c.table))
		landsIn(t, a, main)
		requireRows(t, main, c.query, "(0)")
	})
}

func TestADropPassesThroughABranchThatLeftTheThingOut(t *testing.T) {
	withEach(t, oneChanges[:3], func(t *testing.T, c oneChange, main, a, b client.Branch) {
		change(t, a, c.made)
		landsIn(t, a, b)
		landsWith(t, a, main, excluding(c.table))
		change(t, a, c.undone)
		landsIn(t, a, main)
		landsIn(t, main, b)
		requireRows(t, b, c.query, "(0)")
	})
}

// Both sides have the change, and the latest instant that they share is of a third branch that has left it out.
func TestAThirdBranchsGapHidesNoChange(t *testing.T) {
	withEach(t, oneChanges, func(t *testing.T, c oneChange, _, a, b client.Branch) {
		maker, third := shared.Fork(t, "main"), shared.Fork(t, "main")
		change(t, maker, c.made)
		landsWith(t, maker, third, excluding(c.table))
		change(t, third, `CREATE TABLE other (n int)`)
		for _, side := range []client.Branch{a, b} {
			landsIn(t, maker, side)
			landsIn(t, third, side)
		}
		change(t, a, c.undone)
		landsIn(t, a, b)
		requireRows(t, b, c.query, "(0)")
	})
}

// Two forks have the change. One takes a third that has left it out, along with the other's later cut, and then undoes it.
func TestAGapIsNotPassedToABranchThatHasTheChange(t *testing.T) {
	withEach(t, oneChanges, func(t *testing.T, c oneChange, _, a, b client.Branch) {
		third := shared.Fork(t, "main")
		change(t, b, c.made)
		landsIn(t, b, a)
		landsWith(t, b, third, excluding(c.table))
		landsIn(t, third, a)
		change(t, a, c.undone)
		landsIn(t, a, b)
		requireRows(t, b, c.query, "(0)")
	})
}

// Two forks each keep a third's when main brings another of that name.
func TestADropLandsAfterBothSidesSettledOneName(t *testing.T) {
	withEach(t, oneChanges[:2], func(t *testing.T, c oneChange, main, a, b client.Branch) {
		maker := shared.Fork(t, "main")
		change(t, maker, c.made)
		change(t, main, c.made)
		for _, side := range []client.Branch{a, b} {
			landsIn(t, maker, side)
			landsWith(t, main, side, api.MergeRequest{Choices: []api.Choice{{Conflict: tryInto(t, main, side).Conflicts[0].ID, Take: "theirs"}}})
		}
		change(t, a, c.undone+`; CREATE TABLE other (n int)`)
		change(t, b, `UPDATE stock SET price = 5`)
		landsIn(t, a, b)
		requireRows(t, b, c.query, "(0)")
	})
}

func TestADropLandsAfterBothSidesLeftAnothersOut(t *testing.T) {
	prepare(t, stock)
	other, parent := shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, other, `ALTER TABLE stock DROP shelf`)
	landsWith(t, other, parent, excluding("stock"))
	child, declining := shared.Fork(t, parent.Name), shared.Fork(t, parent.Name)
	change(t, parent, `ALTER TABLE stock DROP shelf`)
	landsIn(t, other, parent)
	landsIn(t, parent, child)
	requireRows(t, child, `TABLE stock`, "(1,10) (2,20)")

	landsWith(t, parent, declining, excluding("stock"))
	landsIn(t, declining, parent)
	landsIn(t, parent, declining)
	requireRows(t, declining, `TABLE stock`, "(1,7,10) (2,8,20)")
}

// The target is as the base has it, but the source never was.
func TestWhatIsLeftOutMustFitWithWhatLands(t *testing.T) {
	for _, c := range []struct{ name, table, first, second string }{
		{"one name", "one", `CREATE TABLE one (id int CONSTRAINT k PRIMARY KEY)`, `CREATE TABLE two (id int CONSTRAINT k PRIMARY KEY)`},
		{"a view", "stock", `ALTER TABLE stock DROP shelf`, `CREATE VIEW shelves AS SELECT shelf FROM stock`},
	} {
		t.Run(c.name, func(t *testing.T) {
			prepare(t, stock)
			a, b := shared.Fork(t, "main"), shared.Fork(t, "main")
			change(t, a, c.first)
			landsWith(t, a, b, excluding(c.table))
			change(t, b, c.second)
			require.NotEmpty(t, tryInto(t, b, a).Conflicts)
		})
	}
	t.Run("in the same merge", func(t *testing.T) {
		prepare(t, stock)
		a, b := shared.Fork(t, "main"), shared.Fork(t, "main")
		change(t, a, `ALTER TABLE stock ADD note text; CREATE VIEW notes AS SELECT note FROM stock`)
		request := excluding("stock")
		request.Branch, request.Into = a.Name, b.Name
		reply, err := shared.Client.Merge(t.Context(), request)
		require.NoError(t, err)
		require.NotEmpty(t, reply.Conflicts)
	})
}

// None of main's changes leaves a trace in the history of its rows.
func TestARewriteDoesNotUndoValuesThatWereLeftOut(t *testing.T) {
	for name, sql := range map[string]string{
		"a conversion":     `ALTER TABLE stock ALTER price TYPE bigint USING price * 100`,
		"to the same type": `ALTER TABLE stock ALTER price TYPE int USING price * 100`,
		"a filled column":  `ALTER TABLE stock ADD n float8 DEFAULT random()`,
		"a column's value": `ALTER TABLE stock ADD n int DEFAULT 5; ALTER TABLE stock ALTER n DROP DEFAULT`,
	} {
		t.Run(name, func(t *testing.T) {
			prepare(t, stock)
			main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, main, sql)
			want := connect(t, main.DatabaseURL()).column(`SELECT string_agg(s::text, ' ' ORDER BY id) FROM stock s`)[0]
			landsWith(t, main, fork, excluding("stock"))
			change(t, fork, `ALTER TABLE stock ALTER id TYPE bigint`)
			reply := tryInto(t, fork, main)
			requireRows(t, main, `TABLE stock`, want)
			require.NotEmpty(t, reply.Conflicts)
		})
	}
}
