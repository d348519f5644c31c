package land

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// mustEvaluate reports whether the user's expression must be evaluated on the rows of a
// branch's table. Only its own sessions can run the branch's functions.
func (ck *checker) mustEvaluate(ctx context.Context, table *schema.Table, expression string) (bool, error) {
	if pure, err := ddl.Pure(ctx, ck.conn, ck.theirs, expression); err != nil || pure {
		return pure, err
	}
	differs, err := ck.differs(ctx, table)
	altered := !reflect.DeepEqual(schema.Counterpart(ck.found.Tables, table), schema.Counterpart(ck.agreed.Tables, table))
	if err == nil && (differs || altered) {
		err = cannotEvaluate(table)
	}
	return false, err
}

func cannotEvaluate(table *schema.Table) error {
	return branch.ErrUnsupported.Withf("the branches differ in %s, and an index or a constraint on it calls a function that a merge between branches cannot run; merge into main, or leave the table out", table.Display())
}

func (st *staging) alterBranch(ctx context.Context, m *ddl.Merge, merged *schema.Catalog, land func() error) error {
	if st.found.Generation != st.agreed.Generation || st.agreement.doubts.Apart != nil || len(st.excluded) > 0 { // the two sides' changes may not fit together
		merged.Moved = ddl.HeldCollations(st.found, merged)
		if err := st.report(branch.Schema, st.tryOut(ctx, merged)); err != nil || len(st.Conflicts) > 0 {
			return err
		}
	}
	if err := st.fillViews(ctx, m, merged); err != nil || len(m.Conflicts) > 0 {
		st.Conflicts = m.Conflicts
		return err
	}
	if err := st.checkBroughtTriggers(ctx, merged); err != nil {
		return err
	}
	regenerated, err := st.findRegenerated(ctx, merged)
	if err != nil {
		return err
	}
	var overtaken, restored []schema.Move
	if st.plan.Undo != nil {
		overtaken = ddl.Unrestored(st.agreed, st.ours, st.found, merged)
		restored = ddl.Restored(st.agreed, st.ours, st.found, merged)
	} else if st.plan.BringsMain() {
		overtaken = ddl.Overtaken(st.agreed, st.ours, st.found, merged)
	}
	parent := *st.found
	parent.Subjects = schema.JoinSubjects(st.found, st.ours)
	if st.plan.Source.Branch == branch.Main && st.plan.Undo == nil {
		parent.Seen = st.sourcesMain()
	}
	if parent.Named != nil && st.ours.Named != nil { // the target may name whatever either side could
		parent.Named = slices.Compact(slices.Sorted(slices.Values(slices.Concat(parent.Named, st.ours.Named))))
	}
	if err := ddl.RegisterMerged(ctx, st.conn, st.plan.Target.Branch, &parent, merged, overtaken, restored); err != nil {
		return err
	}
	sources, _ := lineage.FromCuts(st.plan.Layers).Branches().Arrays()
	if _, err := st.conn.Exec(ctx, script("adopt_schema"), st.plan.Target.Branch, merged.Generation, sources, st.plan.Upward()); err != nil {
		return err
	}
	st.theirs = merged
	if err := land(); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	if err := st.validateBranch(ctx); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	return st.checkRegenerated(ctx, regenerated)
}

// tryOut makes an empty copy of what either side has changed, and of what that touches.
func (of *offer) tryOut(ctx context.Context, merged *schema.Catalog) error {
	nothing := func(*pgx.Conn) error { return nil }
	names, narrow := ddl.Changed(of.agreed, merged, nil)
	if !narrow {
		return of.Inspect(ctx, merged, nothing)
	}
	part, err := of.Part(ctx, merged, names)
	if err != nil {
		return err
	}
	return part.Inspect(ctx, nothing)
}

// checkDomains refuses a merge into a branch if one side has changed a domain, and the other has written to a table that uses it.
func (ck *checker) checkDomains(ctx context.Context) (err error) {
	for _, table := range ck.theirs.Tables {
		var differs bool
		if ck.target.IsMainNow() { // whose own domains see every row
			return nil
		} else if ddl.Unchecked(table, ck.found, ck.theirs) {
			differs, err = ck.differs(ctx, table)
		}
		if err == nil && (differs || schema.Counterpart(ck.written, table) != nil && ddl.Unchecked(table, ck.ours, ck.theirs)) {
			err = branch.ErrUnsupported.Withf("one branch has changed a domain of %s, and the other has written to that table; merge into main, or leave the table out", table.Display())
		}
		if err != nil {
			return err
		}
		if ck.altering() && (ddl.Tightened(columnsBeyond(table, ck.found), ck.ours, ck.theirs) || ddl.Tightened(columnsBeyond(table, ck.ours), ck.found, ck.theirs)) {
			return branch.ErrUnsupported.Withf("one branch has changed a domain, and the other has given %s a column of it; merge into main, or leave the table out", table.Display())
		}
	}
	return nil
}

// columnsBeyond returns a table with just the columns that one side, which has that table, lacks or has with another type.
func columnsBeyond(table *schema.Table, side *schema.Catalog) *schema.Table {
	beyond, other := &schema.Table{}, schema.Counterpart(side.Tables, table)
	if other == nil {
		return beyond
	}
	for _, c := range lineage.Columns(table) {
		if had := other.ColumnByID(table.ColumnID(c)); had == nil || cmp.Or(had.Declared, had.Type) != cmp.Or(c.Declared, c.Type) {
			beyond.Columns = append(beyond.Columns, *c)
		}
	}
	return beyond
}
