package land

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// What a Since has passed over lies within the target's receipts. This file finds whether it can land later, and lets it.

// taken is what a branch has received, but for some stretches that have yet to land in it.
type taken struct {
	layers lineage.Layers
	but    branch.Gaps
}

// Has is as for lineage.Layers.
func (t taken) Has(id, xid string) string {
	if t.but == nil {
		return t.layers.Has(id, xid)
	}
	return fmt.Sprintf("(%s AND NOT (%s))", t.layers.Has(id, xid), inAny(t.but, id, xid))
}

// Lacks is SQL for whether a version has not been taken. A copy of a write that has yet to land has not, whatever its own stamp.
func (t taken) Lacks(v string) string {
	id, xid := v+".tine_origin_branch", v+".tine_origin_from"
	lacks := fmt.Sprintf("NOT %s AND NOT %s", t.Has(v+".tine_branch", v+".tine_from"), t.Has(id, xid))
	if t.but == nil {
		return lacks
	}
	return fmt.Sprintf("(%s OR %s)", lacks, inAny(t.but, id, xid))
}

// floor returns the cut of main up to which everything has been taken.
func (t taken) floor() lineage.Layer {
	main := t.layers.Of(branch.Main)
	for _, gap := range t.but {
		if gap.From != nil && main.Cut.Covers(gap.From) {
			main.Cut = gap.From
		}
	}
	return main
}

// Skips is what the landing does not bring again.
func (l *landing) Skips() taken { return taken{l.Received, l.reopened} }

// MainBefore is what main had taken before those of its writes that the landing brings.
func (l *landing) MainBefore() taken { return taken{l.MainHad, l.mainLacked} }

// MainAfter is what it had after them.
func (l *landing) MainAfter() taken { return taken{l.MainHas, l.mainLacks} }

// findBuried gives a landing its table at each instant of the plan's Buried.
func (st *staging) findBuried(ctx context.Context, l *landing) error {
	if l.whole || l.declined == nil || len(l.Theirs.Key) == 0 {
		return nil
	}
	for _, at := range st.plan.Buried {
		catalog, err := st.CatalogAt(ctx, lineage.At(at))
		if err != nil {
			return err
		}
		if earlier := schema.Counterpart(catalog.Tables, l.Ours.Table); earlier != nil && ddl.Related(earlier, l.Ours.Table) {
			l.Buried = append(l.Buried, stretch{Rows: lineage.Table{Table: earlier, Layers: lineage.At(at)}, Of: l.Theirs.Table, Floor: l.Received.Of(branch.Main)})
		}
	}
	return nil
}

// leavesSchemaWhole reports whether the plan's Since is known to leave out no change to the schema.
func (st *staging) leavesSchemaWhole(ctx context.Context) (bool, error) {
	if st.plan.WithoutSince == nil || st.doubts.Unfit || st.doubts.Contested != nil {
		return false, nil
	}
	had, err := st.readCommon(ctx, st.plan.WithoutSince)
	if err != nil || had.Catalog == nil || had.inexact || len(had.contested) > 0 {
		return false, err
	}
	granted := slices.ContainsFunc(st.agreed.Grants, func(g schema.Grant) bool {
		return !slices.ContainsFunc(had.Grants, func(other schema.Grant) bool { return other.ID == g.ID })
	})
	refreshed := slices.ContainsFunc(st.agreed.Views, func(view *schema.View) bool {
		was := schema.Counterpart(had.Views, view)
		return was != nil && !reflect.DeepEqual(was.Rows, view.Rows)
	})
	return !granted && !refreshed && ddl.Omissions(had.Catalog, st.agreed) == nil, nil
}

// landsPartOfSince reports whether a table has landed whole that may hold what the plan's Since leaves out.
func (st *staging) landsPartOfSince() bool {
	return slices.ContainsFunc(st.since.Tables, func(table *schema.Table) bool {
		_, whole := st.whole[table.Serial()]
		return whole
	})
}
