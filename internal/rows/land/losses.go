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
			write, err := ck.targetWrite(ctx, theirs)
			if err != nil {
				return err
			} else if write != "" {
				ck.tableConflict(theirs, "the source drops or rewrites rows of this table, and the target has written to it", write, branch.Ours)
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
		write, err := ck.targetWrite(ctx, theirs)
		if err != nil {
			return err
		} else if write != "" || ddl.Altered(agreed, theirs) {
			detail := fmt.Sprintf("the source renames this table to %s and gives its name to another, which would miss the target's changes", ours.Display())
			ck.tableConflict(theirs, detail, write, branch.Ours)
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
	query := compareColumn(lineage.Table{Table: agreed, Layers: ck.agreement.rowsAt(agreed)}, was, w.at, c)
	l := newLanding(ck.plan, w.at.Table, nil, w.at)
	var wrote bool
	var err error
	if w.side == "source" {
		query.Keys = render("versions", l)
		wrote, err = ck.sourceWrote(ctx, w.at.Table)
	} else {
		query.Keys = render("target writes", l)
		wrote, err = ck.targetWrote(ctx, w.at.Table)
	}
	if err != nil || !wrote {
		return err
	}
	if !query.Keyed || !w.at.Continues(agreed) {
		query.Keys = ""
	}
	inert, err := ck.inertDefault(ctx, w.catalog, c)
	if err != nil {
		return err
	} else if inert && c.Default != "" {
		blank, err := ck.evaluateDefault(ctx, w.catalog, c)
		if err != nil {
			return err
		} else if blank != nil {
			query.Blank = schema.Literal(*blank)
		}
	}
	var rows int
	var identity string
	if err := ck.conn.QueryRow(ctx, render("written values", query)).Scan(&rows, &identity); err != nil || rows == 0 {
		return err
	}
	detail = fmt.Sprintf("%s, and the %s has written to it", detail, w.side)
	ck.schemaConflict(w.at.Table, "column "+was.Name, detail, identity, possible)
	return nil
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

// targetWrite identifies the target's changes to a table's rows that the source has not seen, if there are any.
func (tx *transaction) targetWrite(ctx context.Context, theirs *schema.Table) (string, error) {
	if wrote, err := tx.targetWrote(ctx, theirs); err != nil || !wrote {
		return "", err
	}
	state, err := ask.One[string](ctx, tx.conn, render("target's state", newLanding(tx.plan, theirs, nil, lineage.Table{Table: theirs, Layers: tx.target})))
	return fmt.Sprint(state, "/", theirs.ID), err
}

// targetWrote reports whether there are.
func (tx *transaction) targetWrote(ctx context.Context, theirs *schema.Table) (bool, error) {
	l := newLanding(tx.plan, theirs, nil, lineage.Table{Table: theirs, Layers: tx.target})
	wrote, err := ask.One[bool](ctx, tx.conn, "SELECT EXISTS ("+render("target writes", l)+")")
	base, agreed := schema.Counterpart(tx.left.Tables, theirs), schema.Counterpart(tx.agreed.Tables, theirs)
	if (tx.target.IsMainNow() || l.Unknown().HasMain()) && base != nil && base.ID != theirs.ID && (len(theirs.Key) == 0 || agreed == nil || !theirs.Continues(agreed)) {
		wrote = true // its history does not reach back far enough to tell
	}
	if l.missed != nil && agreed != nil && (!ddl.Related(agreed, theirs) || len(theirs.Key) == 0 && !theirs.Private && begunAnew(theirs, agreed)) {
		wrote = true // so it is if the source has left out a rewrite
	}
	if err != nil || !wrote || !tx.target.IsMainNow() || len(theirs.Key) > 0 || len(tx.agreement.rowsAt(theirs)) == 1 || agreed == nil || ddl.Altered(agreed, theirs) {
		return wrote, err
	}
	// Main's ledger does not say which entries the source's own merges made, so only the rows can tell.
	return ask.One[bool](ctx, tx.conn, render("ledgers differ", []lineage.Table{{Table: agreed, Layers: tx.agreement.rowsAt(agreed)}, {Table: theirs, Layers: tx.target}}))
}
