package rows

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// agreed returns the source's lineage as far as the target has received it.
func agreed(plan *branch.Merge) (layers lineage) {
	for _, cut := range plan.Layers {
		if received := plan.Received[cut.Branch]; received != nil && received.Covers(cut) {
			layers = append(layers, layer{cut.Branch, cut})
		} else if received != nil {
			layers = append(layers, layer{cut.Branch, received})
		}
	}
	return append(layers, lineageOf(plan.Target, plan.Base)...)
}

func (st *staging) altering() bool { return st.ours.Generation != st.agreed.Generation }

// exclude takes the source's changes to a table out of the merge: to its rows, and to its definition.
func (st *staging) exclude(name string) error {
	known := slices.Concat(st.ours.Tables, st.agreed.Tables)
	i := slices.IndexFunc(known, func(t *schema.Table) bool { return t.Is(name) })
	if i < 0 {
		return branch.ErrInvalid.Withf("cannot leave out %q: the branch has no such table", name)
	}
	table, ours := known[i], *st.ours
	st.excluded[table.Serial()] = true
	ours.Tables = slices.DeleteFunc(slices.Clone(ours.Tables), func(t *schema.Table) bool { return t == table })
	ours.Sequences = slices.DeleteFunc(slices.Clone(ours.Sequences), func(s *schema.Sequence) bool { return s.OwnerTable != nil && *s.OwnerTable == table.Name })
	if was := schema.Counterpart(st.agreed.Tables, table); was != nil {
		ours.Tables = append(ours.Tables, was)
		for _, sequence := range st.agreed.Sequences {
			if sequence.OwnerTable != nil && *sequence.OwnerTable == was.Name {
				ours.Sequences = append(ours.Sequences, sequence)
			}
		}
	}
	st.ours = &ours
	return nil
}

// alter changes the target's schema around the landing of the rows.
func (st *staging) alter(ctx context.Context, land func() error) error {
	m := &ddl.Merge{Base: st.agreed, Ours: st.ours, Theirs: st.found, Choices: st.choices, ToBranch: !st.target.IsMainNow()}
	merged := m.Run(st.found)
	st.Schema, st.Conflicts = len(m.Changes), m.Conflicts
	for _, table := range merged.Tables {
		if theirs := schema.Counterpart(st.found.Tables, table); table.Private && (theirs == nil || !theirs.Continues(table)) {
			st.whole[table.Serial()] = table.Family
		}
	}
	if !m.ToBranch && st.plan.ID != 0 && len(st.Conflicts) == 0 {
		if err := st.lockAltered(ctx, m.Changes); err != nil {
			return err
		}
	}
	if err := st.checkLosses(ctx, merged); err != nil {
		return err
	}
	if m.ToBranch && len(st.Conflicts) == 0 {
		return st.alterBranch(ctx, merged, land)
	}
	// Main's tables are altered only for a merge that may well succeed.
	if err := st.preview(ctx); err != nil || len(st.Conflicts) > 0 || st.plan.ID == 0 {
		return err
	}
	st.Changes = 0
	return st.report(branch.Schema, st.alterMain(ctx, m, merged, land))
}

// preview reports the keys that both sides changed, and counts ours, while the target has its old schema.
func (st *staging) preview(ctx context.Context) error {
	if err := st.pair(ctx); err != nil {
		return err
	}
	for _, l := range st.landings {
		l.uncast = true
	}
	if err := st.checkKeys(ctx); err != nil {
		return err
	}
	for _, table := range st.written {
		count, err := one[int](ctx, st.conn, "SELECT count(*) FROM ("+render("ours", newLanding(st.plan, table, nil, tableAt{Table: table}))+") ours")
		if st.Changes += count; err != nil {
			return err
		}
	}
	return st.describeConflicts(ctx)
}

// targetWrote reports whether the target has rows of one of its tables that the source has not seen.
func (st *staging) targetWrote(ctx context.Context, theirs *schema.Table) (bool, error) {
	if base := schema.Counterpart(st.base.Tables, theirs); st.target.IsMainNow() && base != nil && base.ID != theirs.ID &&
		(len(theirs.Key) == 0 || base.Family != theirs.Family) && theirs.Origin == nil {
		return true, nil // its history does not reach back far enough to tell
	}
	return one[bool](ctx, st.conn, render("target wrote", newLanding(st.plan, theirs, nil, tableAt{theirs, st.target})))
}

// checkLosses reports the tables whose rows the merge would discard although the target has changed them.
func (st *staging) checkLosses(ctx context.Context, merged *schema.Catalog) error {
	for _, theirs := range st.found.Tables {
		table := schema.Counterpart(merged.Tables, theirs)
		_, whole := st.whole[theirs.Serial()]
		if table != nil && !whole && !slices.ContainsFunc(theirs.Partitions, func(p schema.Partition) bool { return table.Partition(p.Name) == nil }) {
			continue
		}
		wrote, err := st.targetWrote(ctx, theirs)
		if err != nil {
			return err
		} else if wrote {
			st.tableConflict(theirs, "the source drops or rewrites rows of this table, and the target has written to it", "", branch.Ours)
		}
	}
	return nil
}

// mustEvaluate reports whether the user's expression must be evaluated on the rows of a
// branch's table. Only its own sessions can run the branch's functions.
func (st *staging) mustEvaluate(ctx context.Context, table *schema.Table, expression string) (bool, error) {
	if pure, err := ddl.Pure(ctx, st.conn, st.theirs, expression); err != nil || pure {
		return pure, err
	}
	wrote, err := st.targetWrote(ctx, table)
	ours, found := schema.Counterpart(st.ours.Tables, table), schema.Counterpart(st.found.Tables, table)
	if err == nil && (wrote || found != nil && found != ours && found != schema.Counterpart(st.agreed.Tables, table) && st.found.Generation != st.agreed.Generation) {
		err = branch.ErrUnsupported.Withf("both branches have changed %s, and a constraint on it calls a function that a merge between branches cannot run; merge into main, or leave the table out", table.Display())
	}
	return false, err
}

func (st *staging) alterBranch(ctx context.Context, merged *schema.Catalog, land func() error) error {
	if st.found.Generation != st.agreed.Generation { // the two sides' changes may not fit together
		err := st.store.Inspect(ctx, merged, func(*pgx.Conn) error { return nil })
		if err = st.report(branch.Schema, err); err != nil || len(st.Conflicts) > 0 {
			return err
		}
	}
	if err := ddl.Register(ctx, st.conn, st.plan.Target.Branch, st.found, merged); err != nil {
		return err
	}
	sources, _ := layersOf(st.plan.Layers).arrays()
	if _, err := st.conn.Exec(ctx, script("adopt_schema"), st.plan.Target.Branch, merged.Generation, sources); err != nil {
		return err
	}
	st.theirs = merged
	if err := land(); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	return st.validateBranch(ctx)
}

// validateBranch holds the rows that the target wrote to the source's new constraints.
func (st *staging) validateBranch(ctx context.Context) error {
	var read []*schema.Table
	rows := func(name schema.Name) string {
		table := st.theirs.Table(name)
		read = append(read, table)
		query := "(" + render("plain rows", tableAt{table, st.target}) + ")"
		if partition := table.Partition(name); partition != nil && partition.Constraint != "" {
			return "(SELECT * FROM " + query + " t WHERE " + partition.Constraint + ")"
		}
		return query
	}
	if _, err := st.conn.Exec(ctx, `SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on`); err != nil {
		return err
	}
	for _, table := range st.theirs.Tables {
		was := schema.Counterpart(st.found.Tables, table)
		if was == nil {
			was = &schema.Table{}
		}
		read = nil
		steps, needed := ddl.Validations(st.theirs, was, table, rows), false
		for _, table := range slices.Compact(read) {
			wrote, err := st.targetWrote(ctx, table)
			if needed = needed || wrote; err != nil {
				return err
			}
		}
		for i, step := range ddl.Validations(st.theirs, was, table, schema.Name.SQL) {
			if !needed || step.Fail == nil {
				continue
			}
			if needed, err := st.mustEvaluate(ctx, table, step.SQL); err != nil {
				return err
			} else if !needed {
				continue
			}
			broken, err := one[bool](ctx, st.conn, "SELECT EXISTS ("+ddl.Realize(st.theirs, steps[i].SQL)+")")
			if broken {
				err = step.Fail
			}
			if err != nil {
				return st.report(branch.Schema, err)
			}
		}
	}
	return nil
}

// lockAltered locks main's tables that the merge will alter or drop. Branches give way to it, as to any DDL.
func (st *staging) lockAltered(ctx context.Context, changes []branch.Change) error {
	statements := []string{`SET LOCAL application_name = 'tine schema change'`, `SET LOCAL lock_timeout = '3s'`}
	for _, table := range st.altered(changes) {
		statements = append(statements, "LOCK TABLE "+table.SQL())
	}
	return st.exec(ctx, statements)
}

// altered returns the target's tables that these changes, or our rows, replace or alter.
func (st *staging) altered(changes []branch.Change) []*schema.Table {
	return slices.DeleteFunc(slices.Clone(st.found.Tables), func(theirs *schema.Table) bool {
		ours := schema.Counterpart(st.ours.Tables, theirs)
		if ours == nil {
			return schema.Counterpart(st.agreed.Tables, theirs) == nil
		}
		_, whole := st.whole[ours.Serial()]
		return !whole && !slices.ContainsFunc(changes, func(c branch.Change) bool { return c.Table == ours.Display() })
	})
}

func (st *staging) alterMain(ctx context.Context, m *ddl.Merge, merged *schema.Catalog, land func() error) error {
	var altered, widened []uint32
	for _, table := range st.altered(m.Changes) {
		altered = append(altered, table.OID)
		if _, whole := st.whole[table.Serial()]; !whole {
			widened = append(widened, table.OID)
		}
	}
	var owner string
	err := st.conn.QueryRow(ctx, `SELECT tine.schema_owner($1) FROM set_config('tine.widened', coalesce($2::oid[], '{}')::text, true)`, altered, widened).Scan(&owner)
	if err != nil {
		return err
	}
	if err := st.change(ctx, owner, ddl.Clear(st.found, merged)); err != nil {
		return err
	}
	if merged = m.Run(st.theirs); len(m.Conflicts) > 0 {
		st.Conflicts = m.Conflicts
		return nil
	}
	emptied := slices.DeleteFunc(slices.Clone(st.theirs.Tables), func(t *schema.Table) bool { return st.whole[t.Serial()] == 0 })
	migration := ddl.Build(st.theirs, merged, emptied)
	if err := st.change(ctx, owner, migration.Before); err != nil {
		return err
	}
	if err := st.tie(ctx, merged, st.whole); err != nil {
		return err
	}
	if err := land(); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	if err := st.change(ctx, owner, migration.After); err != nil {
		return err
	}
	if err := st.tie(ctx, merged, nil); err != nil {
		return err
	}
	return st.advanceSequences(ctx)
}

// change runs DDL on main as an engineer would, so that the event triggers follow it.
func (st *staging) change(ctx context.Context, owner string, statements []string) error {
	if len(statements) == 0 {
		return nil
	}
	const settings = `SET LOCAL tine.installing = %s; SET LOCAL enable_seqscan = %s; SET LOCAL enable_hashjoin = %[2]s; SET LOCAL check_function_bodies = off; SET LOCAL ROLE %s`
	err := st.exec(ctx, slices.Concat([]string{fmt.Sprintf(settings, "off", "on", schema.Quote(owner))}, statements, []string{fmt.Sprintf(settings, "on", "off", "NONE")}))
	if err != nil {
		return err
	}
	return st.describeMain(ctx)
}

func (st *staging) describeMain(ctx context.Context) (err error) {
	st.theirs, err = one[*schema.Catalog](ctx, st.conn, `SELECT tine.catalog(tine.main_objects(tine.now()))`)
	return err
}

// tie records which of main's objects are those of merged.
func (st *staging) tie(ctx context.Context, merged *schema.Catalog, families map[uint32]int64) error {
	for oid, origin := range ddl.Origins(st.theirs, merged, families) {
		if _, err := st.conn.Exec(ctx, `SELECT tine.set_origin($1, $2)`, oid, origin); err != nil {
			return err
		}
	}
	return st.describeMain(ctx)
}

// advanceSequences moves main's copy of each sequence that a branch made past what branches have drawn.
func (st *staging) advanceSequences(ctx context.Context) error {
	var statements []string
	for _, ours := range st.ours.Sequences {
		theirs := schema.Counterpart(st.theirs.Sequences, ours)
		if ours.Real == nil || theirs == nil || theirs.Real != nil || st.plan.ID == 0 {
			continue
		}
		direction := 1
		if strings.Contains(theirs.Options, "INCREMENT -") {
			direction = -1
		}
		statements = append(statements, fmt.Sprintf(`
			SELECT setval(%d, a.last_value, a.is_called) FROM %s a, %s b
			WHERE (a.last_value::numeric * %d, a.is_called) > (b.last_value::numeric * %[4]d, b.is_called)`, theirs.OID, ours.Real.SQL(), theirs.SQL(), direction))
	}
	return st.exec(ctx, statements)
}

const codeUnsafeLabel = "55P04"

// addLabels commits the source's new enum labels ahead of the merge. PostgreSQL
// lets no transaction use a label that it has added, and the merge's rows do.
func (st *staging) addLabels(ctx context.Context) error {
	statements := []string{"SET LOCAL tine.installing = off"}
	for _, ours := range st.ours.Types {
		if theirs := schema.Counterpart(st.found.Types, ours); theirs != nil {
			statements = append(statements, ddl.NewLabels(theirs, ours)...)
		}
	}
	if len(statements) == 1 {
		return branch.ErrUnsupported.Withf("the merge uses an enum label that it cannot add")
	}
	if _, err := st.conn.Exec(ctx, strings.Join(statements, ";")); err != nil {
		return err
	}
	return errAgain
}
