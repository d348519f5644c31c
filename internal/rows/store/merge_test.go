package rowstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

const shop = `
CREATE TABLE customers (id int PRIMARY KEY, email text UNIQUE);
CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers ON DELETE CASCADE, qty int);
INSERT INTO customers VALUES (1, 'a'), (2, 'b'), (3, 'c');
INSERT INTO orders VALUES (1, 1, 5);`

// inEachTarget runs a test that merges into main, and again into a branch.
func inEachTarget(t *testing.T, setup string, test func(w *world, target *branch.View)) {
	t.Parallel()
	w := newWorld(t, setup)
	t.Run("branch", func(t *testing.T) { w.TB = t; test(w, w.fork(main)) })
	t.Run("main", func(t *testing.T) { w.TB = t; test(w, main) })
}

func requireSides(t testing.TB, c branch.Conflict, base, ours, theirs string) {
	t.Helper()
	require.Equal(t, []string{base, ours, theirs}, []string{string(c.Base), string(c.Ours), string(c.Theirs)})
}

func TestConflictsAndChoices(t *testing.T) {
	inEachTarget(t, shop, func(w *world, target *branch.View) {
		a, b := w.fork(target), w.fork(target)
		w.put(a, "orders", "1, 1, 4")
		w.put(b, "orders", "1, 1, 4", "2, 2, 2")
		w.merge(a, target)
		first := w.refused(b, target, `both_changed orders {"id":1}`)[0]
		requireSides(w, first, `{"id":1,"customer":1,"qty":5}`, `{"id":1,"customer":1,"qty":4}`, `{"id":1,"customer":1,"qty":4}`)

		w.remove(a, "orders", "1")
		w.merge(a, target)
		stale := w.plan(b, target)
		stale.Options.Choices = []branch.Choice{{Conflict: first.ID, Take: branch.Ours}}
		second := w.run(stale).Conflicts[0]
		require.Equal(w, "null", string(second.Theirs))
		w.reclaim()
		w.merge(b, target, branch.Choice{Conflict: second.ID, Take: branch.Ours})
		require.Equal(w, "(1,1,4) (2,2,2)", w.rows(target, "orders"))
	})
}

func TestUniqueValues(t *testing.T) {
	inEachTarget(t, shop+`CREATE UNIQUE INDEX ON customers (lower(email)) WHERE id > 10`, func(w *world, target *branch.View) {
		a, b, c := w.fork(target), w.fork(target), w.fork(target)
		w.put(a, "customers", "4, 'd'", "11, 'x'", "12, NULL")
		w.put(b, "customers", "5, 'd'", "13, 'X'", "14, NULL", "6, 'A'")
		w.merge(a, target)
		conflicts := w.refused(b, target, `unique customers {"id":5}`, `unique customers {"id":13}`)
		requireSides(w, conflicts[0], "null", `{"id":5,"email":"d"}`, `{"id":4,"email":"d"}`)
		w.merge(b, target, branch.Choice{Conflict: conflicts[0].ID, Take: branch.Theirs}, branch.Choice{Conflict: conflicts[1].ID, Take: branch.Theirs})

		w.put(c, "customers", "1, 'b'", "2, 'a'", "7, 'c'") // a swap, and a key that moves
		w.remove(c, "customers", "3")
		before := w.fork(target)
		w.merge(c, target)
		require.Equal(w, "(1,b) (11,x) (12,) (14,) (2,a) (4,d) (6,A) (7,c)", w.rows(target, "customers"))
		require.Equal(w, "(1,a) (11,x) (12,) (14,) (2,b) (3,c) (4,d) (6,A)", w.rows(before, "customers"))
		require.Equal(w, "(1,1,5)", w.rows(target, "orders"))
	})
}

func TestForeignKeys(t *testing.T) {
	inEachTarget(t, shop, func(w *world, target *branch.View) {
		deletes, adds, deletesLater, addsFirst := w.fork(target), w.fork(target), w.fork(target), w.fork(target)
		w.remove(deletes, "customers", "2")
		w.put(adds, "orders", "2, 2, 1", "4, NULL, 1")
		w.merge(deletes, target)
		w.refused(adds, target, `foreign_key orders {"id":2}`)

		w.put(addsFirst, "orders", "3, 1, 1", "5, 9, 1")
		w.put(addsFirst, "customers", "9, 'z'")
		w.remove(deletesLater, "customers", "1")
		w.remove(deletesLater, "orders", "1")
		w.merge(addsFirst, target)
		conflict := w.refused(deletesLater, target, `foreign_key customers {"id":1}`)[0]
		requireSides(w, conflict, `{"id":1,"email":"a"}`, "null", `{"id":1,"email":"a"}`)
	})
}

func TestDeferrableAndExclusionConstraints(t *testing.T) {
	setup := `CREATE TABLE seats (id int PRIMARY KEY, place int UNIQUE DEFERRABLE, during int4range, EXCLUDE USING gist (during WITH &&) DEFERRABLE)`
	inEachTarget(t, setup, func(w *world, target *branch.View) {
		a, b := w.fork(target), w.fork(target)
		w.put(a, "seats", "1, 1, '[1,5)'")
		w.put(b, "seats", "2, 1, '[5,6)'", "3, 3, '[4,5)'")
		w.merge(a, target)
		w.refused(b, target, `unique seats {"id":2}`, `constraint seats {"id":3}`)
	})
}

func TestAwkwardTables(t *testing.T) {
	const odd = `"Odd ""one".orders`
	setup := awkwardSchema(t) + `
		INSERT INTO customers VALUES (1, 'a', 'low', (1, 'x'), 1, '{"a": 1}', '(1,2)');
		INSERT INTO orders (customer, qty) VALUES (1, 1);
		INSERT INTO log VALUES (1, '{}'), (1, '{}');
		INSERT INTO events VALUES (1, 1, 'early');
		ALTER TABLE orders ENABLE ALWAYS TRIGGER audit;`
	inEachTarget(t, setup, func(w *world, target *branch.View) {
		a, b := w.fork(target), w.fork(target)
		w.put(a, "customers", `1, 'a', 'high', '(2,y)', 2, '[1,  2]', '(3,4)'`)
		w.put(a, "orders", "1, 1, 2, 4", "7, 1, 3, 6")
		w.put(a, odd, "'k', 1, 1.5")
		w.put(a, "events", "15, 1, 'late'")
		w.remove(a, "events", "1, 1")
		w.remove(a, "log", "1, '{}'", "1, '{}'")
		w.put(a, "log", "3, '{}'", "3, '{}'")
		w.remove(b, "log", "1, '{}'", "1, '{}'")
		require.Equal(w, 10, w.run(w.plan(a, target)).Changes)
		for _, table := range []string{"customers", "orders", odd, "events", "log"} {
			require.Equal(w, w.rows(a, table), w.rows(target, table))
		}
		require.Equal(w, "(1,{}) (3,{}) (3,{})", w.rows(target, "log"), "the trigger must not run again")
		w.refused(b, target, `both_changed log {"at":1,"entry":{}}`)
	})
}

func TestMainHasChangedItsSchema(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop+`CREATE TABLE gone (id int PRIMARY KEY); CREATE TABLE cents (id int PRIMARY KEY, n int)`)
	a, b, c := w.fork(main), w.fork(main), w.fork(main)
	w.put(a, "orders", "1, 1, 6", "2, 2, 7")
	w.put(b, "orders", "3, 1, -1")
	w.put(b, "customers", "3, 'z'")
	w.put(c, "gone", "1")
	w.put(c, "cents", "1, 1")
	w.sql(`ALTER TABLE orders ADD note text DEFAULT 'old', ADD number serial, ADD CHECK (qty > 0), ADD twice int GENERATED ALWAYS AS (qty * 2) STORED`)
	w.sql(`ALTER TABLE orders ALTER note SET DEFAULT 'new'; ALTER TABLE orders RENAME qty TO amount; ALTER TABLE orders RENAME TO sales`)
	w.sql(`UPDATE customers SET email = 'y' WHERE id = 3; ALTER TABLE customers ALTER email TYPE varchar`)
	w.sql(`DROP TABLE gone; ALTER TABLE cents ALTER n TYPE int USING n * 100`)
	w.reclaim()

	w.merge(a, main)
	require.Equal(t, []string{"1 6 old 12", "2 7 new 14"}, w.query(`SELECT concat_ws(' ', id, amount, note, twice) FROM sales ORDER BY id`))
	w.refused(b, main, `constraint sales {"id":3}`, `both_changed customers {"id":3}`)
	w.refused(c, main, "both_changed gone table gone", "both_changed cents table cents")

	plan := w.plan(c, main)
	plan.Options.Exclude = []branch.Exclusion{{Store: branch.Rows, Name: "public.gone"}, {Store: branch.Rows, Name: "cents"}}
	require.Empty(t, w.run(plan).Conflicts)
	plan.Options.Exclude[0].Name = "typo"
	_, err := w.Stage(t.Context(), plan)
	require.ErrorIs(t, err, branch.ErrInvalid)
}

func TestDiffAndDryRun(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop+`CREATE TABLE log (n int); INSERT INTO log VALUES (1)`)
	a := w.fork(main)
	w.put(a, "customers", "1, 'x'", "8, 'y'", "9, 'z'")
	b := w.fork(a)
	w.remove(b, "customers", "2", "9")
	w.remove(b, "log", "1")
	w.sql(`UPDATE customers SET email = 'later' WHERE id = 3`)

	changes, counts, err := w.Diff(t.Context(), w.plan(b, main), 10)
	require.NoError(t, err)
	var lines []string
	for _, c := range changes {
		lines = append(lines, fmt.Sprintf("%s %s %s %s %s", c.Op, c.Table, c.Key, c.Before, c.After))
	}
	require.Equal(t, []string{
		`modified customers {"id":1} {"id":1,"email":"a"} {"id":1,"email":"x"}`,
		`deleted customers {"id":2} {"id":2,"email":"b"} null`,
		`added customers {"id":8} null {"id":8,"email":"y"}`,
		`deleted log {"n":1} {"n":1} null`,
	}, lines)
	changes, limited, err := w.Diff(t.Context(), w.plan(b, main), 1)
	require.NoError(t, err)
	require.Len(t, changes, 1)
	require.Equal(t, counts, limited)

	plan := w.plan(b, main)
	plan.ID = 0
	staging := w.run(plan)
	require.Equal(t, branch.Staging{Changes: 4, Carried: []branch.ID{a.Branch}, Written: staging.Written}, staging)
	require.Equal(t, "(1,a) (2,b) (3,later)", w.rows(main, "customers"))
}
