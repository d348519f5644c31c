package land

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

// The last check of a merge that alters main. It compares PostgreSQL's own catalogs before and after, and refuses
// to remove or reset anything that the merge's diff does not list. It must share no logic with what it checks.

// A fact is an object, or something that one has.
type fact struct {
	Holder     int64 // the object's OID. After pg_upgrade several can have one, so all but a relation have their catalog's in the upper half.
	Kind, Name string
	ID         int64 // the OID of a part or of a file. For an object, that of the table which it belongs to.
	Column     int   // the number of the one that it is about
}

func (f fact) isObject() bool {
	return slices.Contains([]string{"table", "partition", "view", "sequence", "function", "type", "schema"}, f.Kind)
}

// An inventory is the facts at one instant.
type inventory struct {
	facts   []fact
	known   map[fact]bool // under each of their identities
	objects map[int64]fact
	columns map[fact]string
}

// identities returns what a fact is known by, of which it must keep one. Renames change names, and rebuilds change OIDs.
func (f fact) identities() []fact {
	byName, byID := f, f
	byName.ID, byID.Name = 0, ""
	switch {
	case f.isObject():
		return []fact{{Holder: f.Holder}}
	case f.Kind == "column", f.Kind == "contents":
		return []fact{byID}
	case f.ID != 0:
		return []fact{byName, byID}
	}
	return []fact{f}
}

func (f fact) column() fact { return fact{Holder: f.Holder, Kind: "column", Column: f.Column} }

func (tx *transaction) takeInventory(ctx context.Context) (*inventory, error) {
	result, _ := tx.conn.Query(ctx, script("audit"))
	facts, err := pgx.CollectRows(result, pgx.RowToStructByPos[fact])
	in := &inventory{facts, map[fact]bool{}, map[int64]fact{}, map[fact]string{}}
	for _, f := range facts {
		for _, identity := range f.identities() {
			in.known[identity] = true
		}
		if f.isObject() {
			in.objects[f.Holder] = f
		} else if f.Kind == "column" {
			in.columns[f.column()] = f.Name
		}
	}
	return in, err
}

// An audit holds two inventories against a diff.
type audit struct {
	before, after *inventory
	changes       map[int64][]branch.Change // by the OID of their table, and under zero those to whole objects
}

// refilled stands in a diff for the rows of a table that lands whole.
const refilled = "all rows"

// checkInventory reports what main has lost since before, and changes do not list.
func (st *staging) checkInventory(ctx context.Context, before *inventory, changes map[int64][]branch.Change) error {
	after, err := st.takeInventory(ctx)
	if err != nil {
		return err
	}
	// What the merge has not locked as DDL does, someone else has changed.
	locked, err := ask.All[int64](ctx, st.conn, `SELECT DISTINCT coalesce(relation::int8, (classid::int8 << 32) + objid::int8) FROM pg_locks WHERE pid = pg_backend_pid() AND locktype IN ('relation', 'object')
		AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')`)
	if err != nil {
		return err
	}
	a := audit{before, after, changes}
	for _, f := range before.facts {
		if slices.ContainsFunc(f.identities(), func(identity fact) bool { return after.known[identity] }) || !slices.Contains(locked, f.Holder) || a.explains(f) {
			continue
		}
		if st.overtaken < 2 { // that may still be so, if they came just before the lock
			st.overtaken++
			return errAgain
		}
		holder, what := before.objects[f.Holder], "it"
		if !f.isObject() {
			what = strings.TrimSpace("its " + f.Kind + " " + f.Name)
		}
		if f.Column != 0 && f.Kind != "column" {
			what += " on column " + before.columns[f.column()]
		}
		st.refuse("", holder.Kind+" "+holder.Name, fmt.Sprintf("the merge would remove or reset %s, which its diff does not list; make this change on main yourself", what))
	}
	return nil
}

// explains reports whether the diff accounts for a lost fact, or the loss of its column or object does, which is judged by itself.
func (a audit) explains(f fact) bool {
	holder := a.before.objects[f.Holder]
	switch {
	case f.isObject():
		return a.replaces(holder)
	case !a.after.known[fact{Holder: f.Holder}], f.Column != 0 && f.Kind != "column" && !a.after.known[f.column()]:
		return true
	}
	root := holder
	for root.ID != 0 {
		root = a.before.objects[root.ID]
	}
	lists := func(keys ...string) bool {
		return slices.ContainsFunc(a.changes[root.Holder], func(c branch.Change) bool { return slices.Contains(keys, c.Key) })
	}
	switch f.Kind {
	case "column", "default", "NOT NULL":
		return a.replaces(holder) || lists("column "+a.before.columns[f.column()], "column "+a.after.columns[f.column()])
	case "index", "replica identity":
		return a.replaces(holder) || lists("index "+f.Name, f.Kind)
	case "row security", "forced row security":
		return holder == root && lists(f.Kind)
	case "policy":
		return holder == root && lists("policy "+f.Name)
	case "constraint", "trigger":
		return a.replaces(holder) || lists(f.Kind+" "+f.Name)
	case "owning column":
		return a.replaces(holder)
	case "contents": // a table's rows, or a sequence's position. PostgreSQL writes both anew to add or convert a column.
		return holder.Kind != "view" && a.replaces(holder) || lists(refilled) ||
			slices.ContainsFunc(a.changes[root.Holder], func(c branch.Change) bool { return c.Op != branch.Deleted && strings.HasPrefix(c.Key, "column ") })
	}
	return false
}

// replaces reports whether the diff drops or redefines an object, or a table of which it is a partition.
func (a audit) replaces(o fact) bool {
	table := int64(0)
	if o.Kind == "partition" {
		if a.replaces(a.before.objects[o.ID]) {
			return true
		}
		for above := o; above.ID != 0; above = a.before.objects[above.ID] {
			table = above.ID
		}
	}
	return slices.ContainsFunc(a.changes[table], func(c branch.Change) bool {
		return c.Op != branch.Added && slices.ContainsFunc([]fact{o, a.after.objects[o.Holder]}, func(named fact) bool {
			key := named.Kind + " " + named.Name
			return c.Key == key || o.Kind == "function" && strings.HasPrefix(c.Key, key+"(")
		})
	})
}
