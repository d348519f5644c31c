package land

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A value that one side wrote must not vanish because the other dropped its
// table or column, nor be stranded because the other gave that name to a
// replacement, which was filled before the write. Each is a conflict.

// checkLosses reports such values. It runs while the target has its old schema.
func (ck *checker) checkLosses(ctx context.Context, merged *schema.Catalog) error {
	if ck.found.Generation == ck.agreed.Generation && !ck.altering() {
		return nil
	}
	if err := ck.checkMovedDrops(ctx, merged); err != nil {
		return err
	}
	for _, theirs := range ck.found.Tables {
		table := schema.Counterpart(merged.Tables, theirs)
		if ck.refusesOldBounds(theirs, table) {
			continue
		}
		if _, whole := ck.whole[theirs.Serial()]; table == nil || whole || dropsPartition(theirs, table) {
			d, err := ck.difference(ctx, theirs)
			if err != nil {
				return err
			} else if d.identity != "" && (!whole || d != leftOut) { // checkRewrites and checkDeclined report that
				ck.tableConflict(theirs, "the source drops or rewrites rows of this table, and "+d.how, d.identity, branch.Ours)
				continue
			}
		}
		agreed, ours := schema.Counterpart(ck.agreed.Tables, theirs), schema.Counterpart(ck.ours.Tables, theirs)
		if table == nil || agreed == nil || ours == nil {
			continue
		}
		if err := ck.countLost(ctx, agreed, ours, theirs); err != nil {
			return err
		}
		if err := ck.checkSwap(ctx, agreed, ours, theirs); err != nil {
			return err
		}
		if err := ck.checkColumns(ctx, agreed, ours, theirs, table); err != nil {
			return err
		}
	}
	return nil
}

// refusesOldBounds refuses a choice that gives a partition of main's the bounds that it had before main changed them.
// It would be made anew, and the source, which never attached it, brings none of its rows.
func (ck *checker) refusesOldBounds(theirs, table *schema.Table) bool {
	agreed := schema.Counterpart(ck.agreed.Tables, theirs)
	if _, whole := ck.whole[theirs.Serial()]; whole || table == nil || agreed == nil || !ck.target.IsMainNow() {
		return false
	}
	for _, p := range theirs.Partitions {
		if was, next := agreed.Partition(p.Name), table.Partition(p.Name); was != nil && next != nil && next.Bound == was.Bound && next.Bound != p.Bound {
			ck.refuse(theirs.Display(), "partition "+p.Display(), "main has changed this partition's bounds, and ours would empty it; take theirs, and make the change again on a fresh fork")
			return true
		}
	}
	return false
}

// checkMovedDrops reports what the source drops and the target has attached or detached. To the merge of the schemas, both have dropped that.
func (ck *checker) checkMovedDrops(ctx context.Context, merged *schema.Catalog) error {
	kept := map[schema.Name]bool{}
	for _, table := range ck.ours.Tables {
		for _, part := range table.Parts() {
			kept[part.Name] = true
		}
	}
	for _, was := range ck.agreed.Tables {
		for _, part := range was.Parts() {
			oids := []uint32{part.OID}
			if part.Name == was.Name {
				oids = append(oids, was.Serial())
			}
			if holder := holderOf(ck.ours, oids); holder != nil && part.Name != was.Name {
				ck.checkRenamedPartition(merged, was, part, holder)
			}
			if kept[part.Name] || holderOf(ck.ours, oids) != nil {
				continue
			}
			var traced bool
			if part.Name != was.Name {
				landed, err := ck.landedAs(ctx, part)
				if err != nil {
					return err
				}
				oids, traced = append(oids, landed...), len(landed) > 0
				if holderOf(ck.ours, oids) != nil {
					continue // the source has taken main's, under another name
				}
			}
			now := holderOf(merged, oids)
			// What a merge has made on main has another OID there. Main's earlier descriptions tell which, or else its name.
			if now == nil && part.Name == was.Name && was.Private && schema.Counterpart(ck.found.Tables, was) == nil {
				landed, err := ask.All[uint32](ctx, ck.conn, `SELECT DISTINCT (description ->> 'oid')::oid FROM tine.objects
					WHERE kind = 'table' AND description #> '{origin,oid}' = to_jsonb($1::int8)`, was.Serial())
				if err != nil {
					return err
				}
				now = holderOf(merged, landed)
			}
			if named := merged.Table(part.Name); now == nil && named != nil && (named.Name == part.Name) != (was.Name == part.Name) {
				now = named
			}
			if now != nil && now.Serial() != was.Serial() {
				ck.schemaConflict(was, "table "+part.Display(), "the source drops this table, and the target has attached or detached it", "", branch.Theirs)
			} else if part.Name != was.Name {
				if err := ck.checkDroppedPartition(ctx, merged, was, part, oids, traced); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkRenamedPartition reports a partition of was that the target has dropped, and that the source has under another name.
// To the merge of the schemas that is a new one, which would arrive empty.
func (ck *checker) checkRenamedPartition(merged *schema.Catalog, was *schema.Table, part schema.Partition, holder *schema.Table) {
	i := slices.IndexFunc(holder.Partitions, func(p schema.Partition) bool { return p.OID == part.OID })
	if i < 0 || holderOf(ck.found, []uint32{part.OID}) != nil || ck.found.Table(part.Name) != nil {
		return
	}
	if name := holder.Partitions[i].Name; name != part.Name && merged.Table(name) != nil && ck.found.Table(name) == nil {
		detail := fmt.Sprintf("the target has dropped this partition, which the source has renamed to %s, and which would come back empty", name.Display())
		ck.schemaConflict(was, "table "+part.Display(), detail, "", branch.Ours)
	}
}

// checkDroppedPartition reports a partition of was that the source drops, and that stays: under another name, or by a choice.
// The source has deleted its rows too. So if it stays attached, none of the source's changes to that table's rows may land.
// oids are those that it has had, and traced says that main's is among them.
func (ck *checker) checkDroppedPartition(ctx context.Context, merged *schema.Catalog, was *schema.Table, gone schema.Partition, oids []uint32, traced bool) error {
	var stays *schema.Name
	if now := holderOf(merged, oids); now != nil {
		stays = &now.Parts()[max(0, slices.IndexFunc(now.Parts(), func(p schema.Partition) bool { return slices.Contains(oids, p.OID) }))].Name
	} else if named := merged.Table(gone.Name); named != nil && named.Serial() == was.Serial() {
		if p := named.Partition(gone.Name); p != nil && p.Bound != gone.Bound && holderOf(ck.left, oids) != nil {
			return nil // the target has dropped it too, and given its name to another
		}
		stays = &gone.Name
	} else if !traced && ck.target.IsMainNow() && ck.found.Table(gone.Name) == nil && holderOf(ck.left, oids) == nil {
		stays = ck.anyNewer(was) // it landed before 0.6.0, which kept no record
	}
	if stays == nil {
		return nil
	}
	var wrote bool
	if ours, holder := schema.Counterpart(ck.ours.Tables, was), merged.Table(*stays); ours != nil && holder != nil && holder.Serial() == was.Serial() {
		var err error
		if wrote, err = ck.sourceWrote(ctx, ours); err != nil {
			return err
		}
	}
	key, detail := "table "+gone.Display(), fmt.Sprintf("the source drops this partition, which the target may have kept as %s", stays.Display())
	if *stays == gone.Name {
		if !wrote || len(ck.choices) == 0 {
			return nil
		}
		detail = "the source drops this partition, which a choice keeps"
	}
	if _, whole := ck.whole[was.Serial()]; whole && wrote {
		ck.refuse(was.Display(), key, detail+", and has rewritten its table; drop it in the target too, or leave the table out")
		return nil
	} else if wrote {
		detail, ck.spared[was.Serial()] = detail+", so the source's changes to the rows of "+was.Display()+" cannot land", true
	}
	ck.schemaConflict(was, key, detail, "", branch.Theirs)
	return nil
}

// landedAs returns the OIDs that main has had for a partition: the one that a merge gave it, or its own if it is main's.
func (tx *transaction) landedAs(ctx context.Context, p schema.Partition) ([]uint32, error) {
	return ask.All[uint32](ctx, tx.conn, script("landed_as"), p.OID)
}

// anyNewer returns a table or partition of the target's that the source does not know, and one of was if there is one.
func (tx *transaction) anyNewer(was *schema.Table) (newer *schema.Name) {
	for _, table := range tx.found.Tables {
		for _, part := range table.Parts() {
			if tx.agreed.Table(part.Name) == nil && holderOf(tx.left, []uint32{part.OID}) == nil && (newer == nil || table.Serial() == was.Serial()) {
				newer = &part.Name
			}
		}
	}
	return newer
}

// holderOf returns the table that has one of some OIDs, or whose partition has.
func holderOf(catalog *schema.Catalog, oids []uint32) *schema.Table {
	matches := func(p schema.Partition) bool { return p.OID != 0 && slices.Contains(oids, p.OID) }
	for _, table := range catalog.Tables {
		if slices.Contains(oids, table.OID) || slices.Contains(oids, table.Serial()) || slices.ContainsFunc(table.Partitions, matches) {
			return table
		}
	}
	return nil
}

// countLost counts the target's rows that go because a table lands whole without them. A TRUNCATE is counted as a change to the schema.
func (ck *checker) countLost(ctx context.Context, agreed, ours, theirs *schema.Table) error {
	if _, whole := ck.whole[theirs.Serial()]; !whole || ours.Emptied != agreed.Emptied && ours.Emptied != 0 {
		return nil
	}
	sides := []lineage.Table{{Table: theirs, Layers: ck.target}, {Table: ours, Layers: lineage.Of(ck.plan.Source, ck.plan.Layers[0])}}
	lost, err := ask.One[int](ctx, ck.conn, render("rows lost", sides))
	ck.lost += lost
	return err
}

func dropsPartition(from, to *schema.Table) bool {
	return slices.ContainsFunc(from.Partitions, func(p schema.Partition) bool {
		next := to.Partition(p.Name)
		return next == nil || next.Bound != p.Bound
	})
}

// checkSwap reports a table that one side has swapped for another, if the other side has changed it.
func (ck *checker) checkSwap(ctx context.Context, agreed, ours, theirs *schema.Table) error {
	if ddl.Displaced(agreed, ck.found) {
		wrote, err := ck.sourceWrote(ctx, ours)
		if err != nil {
			return err
		} else if wrote || ddl.Altered(agreed, ours) {
			detail := fmt.Sprintf("the target has renamed this table to %s and given its name to another, which would miss the source's changes", theirs.Display())
			ck.tableConflict(ours, detail, "", branch.Ours)
		}
	}
	if ddl.Displaced(agreed, ck.ours) {
		d, err := ck.difference(ctx, theirs)
		detail := fmt.Sprintf("the source renames this table to %s and gives its name to another, ", ours.Display())
		switch {
		case err != nil:
			return err
		case d == leftOut:
			ck.tableConflict(theirs, detail+"and "+d.how, d.identity, branch.Ours)
		case d.identity != "", ddl.Altered(agreed, theirs):
			ck.tableConflict(theirs, detail+"which would miss the target's changes", d.identity, branch.Ours)
		}
	}
	return nil
}

// checkColumns reports the columns that one side has dropped or swapped for another, if the other side has written to them.
func (ck *checker) checkColumns(ctx context.Context, agreed, ours, theirs, merged *schema.Table) error {
	source := writer{lineage.Table{Table: ours, Layers: lineage.Of(ck.plan.Source, ck.plan.Layers[0])}, ck.ours, "source"}
	target := writer{lineage.Table{Table: theirs, Layers: ck.target}, ck.found, "target"}
	for _, c := range lineage.Columns(agreed) {
		id := agreed.ColumnID(c)
		swapped := func(t *schema.Table) bool { return t.Column(c.Name) != nil && t.ColumnID(t.Column(c.Name)) != id }
		var err error
		switch {
		case !theirs.Continues(ours) && theirs.ColumnByID(id) == nil:
			// None of our rows can land.
		case theirs.ColumnByID(id) == nil:
			err = ck.checkColumn(ctx, agreed, c, source, "the target has dropped this column", branch.Theirs)
		case merged.ColumnByID(id) == nil:
			err = ck.checkColumn(ctx, agreed, c, target, "the source drops this column", branch.Ours)
		case swapped(theirs):
			err = ck.checkColumn(ctx, agreed, c, source, "the target has renamed this column and given its name to another", branch.Ours)
		case swapped(merged):
			err = ck.checkColumn(ctx, agreed, c, target, "the source renames this column and gives its name to another", branch.Ours)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writer is a table as one side of the merge has it.
type writer struct {
	at      lineage.Table
	catalog *schema.Catalog
	side    string
}

// columnQuery is the argument of the template "written values".
type columnQuery struct {
	Before, After columnAt
	Keyed         bool   // the rows of both are identified by one key
	Keys          string // a query for the only keys that can differ, if they are known
	Blank         string // what the column holds in a new row that does not set it
}

// Sides returns the earlier one first.
func (q columnQuery) Sides() []columnAt { return []columnAt{q.Before, q.After} }

type columnAt struct {
	Rows     lineage.Table
	Column   *schema.Column
	Identity []*schema.Column
}

// checkColumn reports a column of agreed if one side has written to it, unless the plan chooses the side that can be taken.
func (ck *checker) checkColumn(ctx context.Context, agreed *schema.Table, was *schema.Column, w writer, detail string, possible branch.Side) error {
	c := w.at.ColumnByID(agreed.ColumnID(was))
	if c == nil || c.Generated != "" {
		return nil
	}
	l := newLanding(ck.plan, w.at.Table, nil, w.at)
	wrote, keys := ck.targetWrote, "target writes"
	if w.side == "source" {
		wrote, keys = ck.sourceWrote, "versions"
	}
	report := func(before lineage.Table, keys, how string) (bool, error) {
		identity, err := ck.writtenValues(ctx, before, before.ColumnByID(agreed.ColumnID(was)), w, c, keys)
		if identity != "" {
			ck.schemaConflict(w.at.Table, "column "+was.Name, detail+", and "+how, identity, possible)
		}
		return identity != "", err
	}
	if written, err := wrote(ctx, w.at.Table); err != nil {
		return err
	} else if written {
		found, err := report(lineage.Table{Table: agreed, Layers: ck.agreement.rowsAt(agreed)}, render(keys, l), "the "+w.side+" has written to it")
		if err != nil || found {
			return err
		}
	}
	if _, whole := ck.whole[agreed.Serial()]; whole || w.side == "source" {
		return nil
	}
	all, err := ck.omissions(ctx, w.at.Table)
	for _, o := range all {
		if o.rows.ID != w.at.ID {
			o.keys = ""
		}
		if found, err := report(o.rows, o.keys, "it has not seen all of the target's values, since its earlier changes to those rows are left out"); err != nil || found {
			return err
		}
	}
	return err
}

// writtenValues identifies the values of one side's column c that were not in column was of an earlier state, if there are any.
// If keys is not empty, it is a query for the only ones that can differ.
func (ck *checker) writtenValues(ctx context.Context, before lineage.Table, was *schema.Column, w writer, c *schema.Column, keys string) (identity string, err error) {
	if was == nil {
		return "", nil
	}
	query := compareColumn(before, was, w.at, c)
	if query.Keyed && w.at.Continues(before.Table) {
		query.Keys = keys
	}
	inert, err := ck.inertDefault(ctx, w.catalog, c)
	if err != nil {
		return "", err
	} else if inert && c.Default != "" {
		blank, err := ck.evaluateDefault(ctx, w.catalog, c)
		if err != nil {
			return "", err
		} else if blank != nil {
			query.Blank = schema.Literal(*blank)
		}
	}
	return ask.One[string](ctx, ck.conn, render("written values", query))
}

// compareColumn identifies rows by the key that two generations of a table share, or else by all the other columns that they share.
func compareColumn(before lineage.Table, was *schema.Column, after lineage.Table, c *schema.Column) columnQuery {
	query := columnQuery{Before: columnAt{Rows: before, Column: was}, After: columnAt{Rows: after, Column: c}, Blank: "NULL"}
	query.Keyed = len(after.Key) > 0 && slices.EqualFunc(before.KeyColumns(), after.KeyColumns(), func(a, b *schema.Column) bool {
		return before.ColumnID(a) == after.ColumnID(b)
	})
	for _, other := range lineage.Columns(after.Table) {
		earlier := before.ColumnByID(after.ColumnID(other))
		if earlier != nil && other != c && other.Generated == "" && (!query.Keyed || slices.Contains(after.Key, other.Name)) {
			query.Before.Identity, query.After.Identity = append(query.Before.Identity, earlier), append(query.After.Identity, other)
		}
	}
	return query
}

// sourceWrote reports whether the source has rows of one of its tables that the target has not received.
func (tx *transaction) sourceWrote(ctx context.Context, ours *schema.Table) (bool, error) {
	if schema.Counterpart(tx.written, ours) == nil {
		return false, nil
	}
	return ask.One[bool](ctx, tx.conn, "SELECT EXISTS ("+render("ours", newLanding(tx.plan, ours, nil, lineage.Table{Table: ours}))+")")
}
