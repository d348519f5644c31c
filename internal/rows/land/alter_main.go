package land

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// lockAltered locks main's tables that the merge will alter or drop. Branches give way to a real merge, as to any DDL.
func (st *staging) lockAltered(ctx context.Context, changes []branch.Change) error {
	statements := []string{`SET LOCAL application_name = 'tine schema change'`, `SET LOCAL lock_timeout = '3s'`}
	if st.plan.ID == 0 {
		statements = nil // a dry run ends nobody's transaction
	}
	altered := st.altered(changes)
	for _, table := range altered {
		statements = append(statements, fmt.Sprintf(`SELECT tine.dismiss_side_vacuums(%d), count(tine.dismiss_vacuum(leaf)) FROM unnest(tine.leaves(%d)) leaf`, table.ID, table.OID))
	}
	for _, table := range altered {
		statements = append(statements, "LOCK TABLE "+table.SQL())
	}
	for _, sequence := range st.found.Sequences { // so that nobody draws from one after its position has been noted
		if sequence.OwnerTable != nil && schema.Counterpart(st.agreed.Sequences, sequence) != nil && schema.Counterpart(st.ours.Sequences, sequence) == nil {
			statements = append(statements, "LOCK TABLE "+sequence.OwnerTable.SQL())
		}
	}
	return st.exec(ctx, statements)
}

// copyAhead copies, for main's forks, the columns and tables that the merge will drop or convert. That is slow, and so comes before any lock.
func (st *staging) copyAhead(ctx context.Context, merged *schema.Catalog) error {
	statements := []string{`SET LOCAL lock_timeout = '3s'`}
	for _, theirs := range st.found.Tables {
		table := schema.Counterpart(merged.Tables, theirs)
		if _, whole := st.whole[theirs.Serial()]; whole {
			continue
		} else if ddl.Retires(theirs, table) {
			statements = append(statements, fmt.Sprintf(`SELECT tine.copy_ahead(%d)`, theirs.ID))
			continue
		}
		for _, c := range lineage.Columns(theirs) {
			if table.ColumnByID(theirs.ColumnID(c)) == nil {
				statements = append(statements, fmt.Sprintf(`SELECT tine.copy_column(t, '%[2]s') FROM tine.tables t WHERE id = %[1]d AND tine.can_keep(t, '%[2]s')`, theirs.ID, c.Field))
			}
		}
	}
	return st.exec(ctx, statements)
}

// altered returns the target's tables that these changes, or our rows, replace or alter.
func (ck *checker) altered(changes []branch.Change) []*schema.Table {
	return slices.DeleteFunc(slices.Clone(ck.found.Tables), func(theirs *schema.Table) bool {
		ours := schema.Counterpart(ck.ours.Tables, theirs)
		if ours == nil {
			return schema.Counterpart(ck.agreed.Tables, theirs) == nil
		}
		_, whole := ck.whole[ours.Serial()]
		return !whole && !slices.ContainsFunc(changes, func(c branch.Change) bool { return c.Table == ours.Display() })
	})
}

// checkChildren reports the tables that have gained children by INHERITS, which the source's changes would reach too.
func (ck *checker) checkChildren(changes []branch.Change) {
	for _, theirs := range ck.altered(changes) {
		agreed, ours := schema.Counterpart(ck.agreed.Tables, theirs), schema.Counterpart(ck.ours.Tables, theirs)
		if theirs.Inherited && agreed != nil && !agreed.Inherited && ours != nil && ddl.ReachesChildren(agreed, ours) {
			ck.refuse(theirs.Display(), "table "+theirs.Display(),
				"the target has given this table children by INHERITS, which the source's change would reach too; make that change on main, or leave the table out")
		}
	}
}

// checkCollations reports the columns that would land with the copy that main kept of a collation. It lasts only as long as Tine does.
func (ck *checker) checkCollations(merged *schema.Catalog) {
	for _, table := range merged.Tables {
		theirs := schema.Counterpart(ck.found.Tables, table)
		for _, c := range table.Columns {
			held, _ := schema.SplitName(c.Collation)
			if strings.HasPrefix(held.Schema, "tine_was_") &&
				(theirs == nil || !slices.ContainsFunc(theirs.Columns, func(had schema.Column) bool { return had.Collation == c.Collation })) {
				ck.refuse(table.Display(), "column "+c.Name,
					"main has renamed or dropped this column's collation, "+merged.Unhide(held.Name)+"; give the column another in the source, or leave the table out")
			}
		}
	}
}

// refuse reports a conflict in the schema that no choice settles.
func (ck *checker) refuse(table, key, detail string) {
	conflict := bareConflict(branch.Schema, branch.BothChanged, table, key, detail)
	conflict.ID = branch.ConflictID(branch.Schema, table, key, detail)
	if !slices.ContainsFunc(ck.Conflicts, func(c branch.Conflict) bool { return c.ID == conflict.ID }) {
		ck.Conflicts = append(ck.Conflicts, conflict)
	}
}

// alterMain changes main's schema and rights around the landing of the rows.
func (st *staging) alterMain(ctx context.Context, m *ddl.Merge, merged *schema.Catalog, land func() error) error {
	st.checkChildren(m.Changes)
	st.checkCollations(merged)
	if len(st.Conflicts) > 0 {
		return nil
	}
	inventory, err := st.takeInventory(ctx)
	if err != nil {
		return err
	}
	rights, err := st.readLosing(ctx, merged)
	if err != nil {
		return err
	}
	if err := st.checkSucceeded(ctx, merged, rights); err != nil {
		return err
	}
	var altered, widened []uint32
	for _, table := range st.altered(m.Changes) {
		altered = append(altered, table.OID)
		if _, whole := st.whole[table.Serial()]; !whole {
			widened = append(widened, table.OID)
		}
	}
	if err := st.describeAfresh(ctx, altered); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	var owner string
	err = st.conn.QueryRow(ctx, `SELECT tine.schema_owner($1) FROM set_config('tine.widened', coalesce($2::oid[], '{}')::text, true)`, altered, widened).Scan(&owner)
	if err != nil {
		return err
	}
	if err := st.findMakers(ctx, altered); err != nil {
		return err
	}
	st.settleMakers(merged)
	if len(st.Conflicts) > 0 {
		return nil
	}
	if err := st.listen(ctx); err != nil {
		return err
	}
	granted := map[uint32]bool{}
	for _, step := range []func() error{
		func() error {
			return st.withOwnRights(ctx, func() error { return st.migrate(ctx, owner, m, merged, land) })
		},
		func() error { return st.restoreTrimmings(ctx, owner, rights) },
		func() error { return st.checkInventory(ctx, inventory, st.listed(m)) },
		func() error { return st.refresh(ctx, owner, m.Refreshed(merged, st.refilled)) },
	} {
		if err := st.report(branch.Schema, step()); err != nil {
			return err
		} else if len(st.Conflicts) > 0 {
			st.Conflicts = append(st.Conflicts, st.reordering...)
			return nil
		}
	}
	st.bringsCode = false // a stand-in would hand a table back to its old owner
	if err := st.restoreRights(ctx, rights, granted); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	if err := st.grant(ctx, merged, rights, granted); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	if err := st.checkEventTriggers(ctx); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	return st.noteRights(ctx, rights, granted)
}

// describeAfresh starts again from true descriptions, if those of the tables to alter have missed something, as they do the renaming of a role.
func (st *staging) describeAfresh(ctx context.Context, tables []uint32) error {
	stale, err := ask.All[uint32](ctx, st.conn, `SELECT t FROM unnest($1::oid[]) t
		WHERE tine.describe('table', t) -> 'trimmings' IS DISTINCT FROM tine.current_description('table', t) -> 'trimmings'`, tables)
	if err != nil || len(stale) == 0 {
		return err
	}
	if st.mended {
		st.refuse("", "descriptions", "main's tables keep changing in ways of which no event trigger tells; merge again")
		return nil
	}
	st.mended = true
	if _, err := st.conn.Exec(ctx, "ROLLBACK"); err != nil {
		return err
	}
	_, err = st.conn.Exec(ctx, `SELECT tine.mend('table', t::int8) FROM unnest($1::oid[]) t`, stale)
	_, failed := st.conn.Exec(ctx, "BEGIN")
	return cmp.Or(err, failed, errAgain)
}

// listed returns the merge's diff as checkInventory takes it, with what it makes again.
func (st *staging) listed(m *ddl.Merge) map[int64][]branch.Change {
	changes := map[int64][]branch.Change{}
	for _, c := range m.Changes {
		if c.Table == "" {
			changes[0] = append(changes[0], c)
		}
	}
	for _, theirs := range st.found.Tables {
		ours, own := schema.Counterpart(m.Ours.Tables, theirs), changes[int64(theirs.OID)]
		for _, c := range m.Changes {
			if ours != nil && c.Table == ours.Display() {
				own = append(own, c)
			}
		}
		if _, whole := st.whole[theirs.Serial()]; whole {
			own = append(own, branch.Change{Op: branch.Modified, Key: refilled})
		}
		for _, id := range st.remade[theirs.Serial()] {
			own = append(own, branch.Change{Op: branch.Modified, Key: "column " + theirs.ColumnByID(id).Name})
		}
		changes[int64(theirs.OID)] = own
	}
	return changes
}

// migrate takes main's definitions to those of merged.
func (st *staging) migrate(ctx context.Context, owner string, m *ddl.Merge, merged *schema.Catalog, land func() error) error {
	if renames := ddl.RenameSchemas(st.found, merged); renames != nil {
		if err := st.change(ctx, owner, renames); err != nil {
			return err
		}
		merged = m.Run(st.theirs)
	}
	if err := st.detach(ctx, owner, m, merged); err != nil {
		return err
	}
	if err := st.setOrigins(ctx, st.remade.Untied(st.theirs)); err != nil {
		return err
	}
	drops, err := st.clear(ctx, owner, merged)
	if err != nil {
		return err
	}
	merged = m.Run(st.theirs)
	if len(m.Conflicts) > 0 {
		st.Conflicts = m.Conflicts
		return nil
	}
	if err := st.createExtensions(ctx, m, merged); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	st.reorder(merged)
	emptied := slices.DeleteFunc(slices.Clone(st.theirs.Tables), func(t *schema.Table) bool { return st.whole[t.Serial()] == 0 })
	migration := ddl.Build(st.theirs, merged, emptied)
	if len(migration.Replaced) > 0 && (len(drops) > 0 || migration.Retypes) {
		if drops, err = st.blank(ctx, owner, migration.Replaced, drops); err != nil {
			return err
		}
	}
	if err := st.change(ctx, owner, migration.Before); err != nil {
		return err
	}
	if drops, err = st.dropDue(ctx, owner, drops, ddl.BeforeRows); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	if err := st.tie(ctx, merged, st.whole); err != nil {
		return err
	}
	// Asked for after the rows, such a lock would deadlock with a writer who waits for one of them.
	for _, table := range migration.Guarded {
		if _, err := st.conn.Exec(ctx, "LOCK TABLE "+table.SQL()+" IN SHARE ROW EXCLUSIVE MODE"); err != nil {
			return err
		}
	}
	st.followRenames()
	if err := land(); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	if err := st.finish(ctx, owner, migration.After); err != nil {
		return err
	}
	if _, err := st.dropDue(ctx, owner, drops, ddl.Last); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	return st.tie(ctx, merged, nil)
}

// followRenames has the source's rows read with the names that the merge has just given to main's types.
func (tx *transaction) followRenames() {
	era := schema.Renames(tx.found, tx.theirs)
	readable := func(tables []*schema.Table) []*schema.Table {
		tables = slices.Clone(tables)
		for i, table := range tables {
			tables[i] = era.Readable(table)
		}
		return tables
	}
	if era.Moves != nil {
		base := *tx.base
		base.Tables = readable(base.Tables)
		tx.base, tx.written = &base, readable(tx.written)
	}
}

func (tx *transaction) refresh(ctx context.Context, owner string, views []*schema.View) error {
	var refreshes []string
	for _, view := range views {
		refreshes = append(refreshes, ddl.Refresh(view))
	}
	return tx.change(ctx, owner, refreshes)
}

// change runs DDL on main as an engineer would, so that the event triggers follow it.
func (tx *transaction) change(ctx context.Context, owner string, statements []string) error {
	if len(statements) == 0 {
		return nil
	}
	for _, statement := range statements {
		if err := tx.alterAs(ctx, owner, statement); err != nil {
			return err
		}
	}
	if err := tx.closeCells(ctx); err != nil {
		return err
	}
	return tx.describeMain(ctx)
}

// describeMain reads what the merge has made of main. Its next steps would undo anyone else's change that showed there, so they are not taken.
func (tx *transaction) describeMain(ctx context.Context) (err error) {
	tx.theirs, err = ask.One[*schema.Catalog](ctx, tx.conn, `SELECT tine.catalog(tine.main_objects(tine.now()))`)
	if err != nil {
		return err
	}
	return tx.checkSchema(ctx)
}

// tie records which of main's objects are those of merged.
func (tx *transaction) tie(ctx context.Context, merged *schema.Catalog, families map[uint32]int64) error {
	return tx.setOrigins(ctx, ddl.Origins(tx.theirs, merged, families))
}

func (tx *transaction) setOrigins(ctx context.Context, origins map[uint32]*schema.Origin) error {
	if len(origins) == 0 {
		return nil
	}
	for oid, origin := range origins {
		if _, err := tx.conn.Exec(ctx, `SELECT tine.set_origin($1, $2)`, oid, origin); err != nil {
			return err
		}
	}
	return tx.describeMain(ctx)
}

const codeUnsafeLabel = "55P04"

// refuseLabels reports the source's new enum labels. PostgreSQL lets no transaction use
// a label that it has added, and one committed ahead would outlast a merge that failed.
func (ck *checker) refuseLabels() error {
	for _, ours := range ck.ours.Types {
		theirs := schema.Counterpart(ck.found.Types, ours)
		if theirs == nil {
			continue
		}
		if statements := strings.Join(ddl.NewLabels(theirs, ours), "; "); statements != "" {
			ck.Conflicts = append(ck.Conflicts, branch.Conflict{
				ID: branch.ConflictID(branch.Schema, "", theirs.Display(), statements), Store: branch.Schema, Kind: branch.Constraint, Key: "type " + theirs.Display(),
				Detail: "PostgreSQL cannot add an enum label and use it in one transaction; run this on main, then merge again: " + statements,
				Base:   orNull(nil), Ours: orNull(nil), Theirs: orNull(nil),
			})
		}
	}
	if len(ck.Conflicts) == 0 {
		return branch.ErrUnsupported.Withf("the merge uses an enum label that it cannot add")
	}
	return nil
}
