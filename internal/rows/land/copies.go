package land

import (
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch's copy of one of main's tables does not date a ledger's rows, and one from before 0.5.0 does not list the
// keys that were gone. So it can hold writes of main's that another branch lacks, and show none of them as versions.

// copyHidesMain reports whether a table is such a copy, given what its own side and the other know.
func (st *staging) copyHidesMain(ctx context.Context, table lineage.Table, own, other branch.Knowledge) (bool, error) {
	agreed := schema.Counterpart(st.agreed.Tables, table.Table)
	if !table.Private || other[branch.Main].Covers(own[branch.Main]) || agreed != nil && agreed.ID == table.ID {
		return false, nil
	}
	var onMain [2]*schema.Table
	for i, side := range []branch.Knowledge{other, own} {
		catalog, err := st.mainAsKnown(ctx, side)
		if err != nil {
			return false, err
		}
		onMain[i] = schema.Counterpart(catalog.Tables, table.Table)
	}
	had, has := onMain[0], onMain[1]
	switch {
	case has == nil || !ddl.Related(has, table.Table):
		return false, nil
	case len(has.Key) == 0 && begunAnew(has, had):
		return true, nil
	}
	rows := lineage.Table{Table: has, Layers: lineage.Layers{lineage.Known(own).Of(branch.Main)}}
	return ask.One[bool](ctx, st.conn, render("hidden by a copy", struct {
		Copy lineage.Table
		Main stretch
	}{table, stretch{Rows: rows, Of: has, Floor: lineage.Known(other).Of(branch.Main)}}))
}

// mainAsKnown returns main's schema at the cut of it that one side knows.
func (st *staging) mainAsKnown(ctx context.Context, known branch.Knowledge) (*schema.Catalog, error) {
	return st.CatalogAt(ctx, lineage.Layers{{Branch: branch.Main, Cut: known[branch.Main]}})
}

// checkCopies reports the tables in which one side's copy hides writes that go because the other has dropped or rewritten it.
// Where that side has versions to lose as well, the usual checks report it.
func (st *staging) checkCopies(ctx context.Context, merged *schema.Catalog) error {
	for _, agreed := range st.agreed.Tables {
		ours, theirs := schema.Counterpart(st.ours.Tables, agreed), schema.Counterpart(st.found.Tables, agreed)
		table := schema.Counterpart(merged.Tables, agreed)
		_, whole := st.whole[agreed.Serial()]
		side, own, other, wrote, name, keep := lineage.Table{Table: theirs, Layers: st.target}, st.plan.Received, st.plan.Known, st.targetWrote, "target", branch.Ours
		switch {
		case st.excluded[agreed.Serial()]:
			continue
		case theirs != nil && (table == nil || whole || !ddl.Related(theirs, table)):
		case ours != nil && (table == nil || !ddl.Related(ours, table)):
			side = lineage.Table{Table: ours, Layers: lineage.Of(st.plan.Source, st.plan.Layers[0])}
			own, other, wrote, name, keep = other, own, st.sourceWrote, "source", branch.Theirs
		default:
			continue
		}
		hides, err := st.copyHidesMain(ctx, side, own, other)
		if err != nil {
			return err
		} else if !hides {
			continue
		}
		if listed, err := wrote(ctx, side.Table); err != nil {
			return err
		} else if !listed {
			st.tableConflict(side.Table, "the "+name+" has taken main's writes to this table, and the other side drops or rewrites it", fmt.Sprint(side.ID), keep)
		}
	}
	return nil
}
