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
func (tx *transaction) copyHidesMain(ctx context.Context, table lineage.Table, own, other branch.Knowledge) (bool, error) {
	agreed := schema.Counterpart(tx.agreed.Tables, table.Table)
	if !table.Private || other[branch.Main].Covers(own[branch.Main]) || agreed != nil && agreed.ID == table.ID {
		return false, nil
	}
	var onMain [2]*schema.Table
	for i, side := range []branch.Knowledge{other, own} {
		catalog, err := tx.mainAsKnown(ctx, side)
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
	return ask.One[bool](ctx, tx.conn, render("hidden by a copy", struct {
		Copy lineage.Table
		Main stretch
	}{table, stretch{Rows: rows, Of: has, Floor: lineage.Known(other).Of(branch.Main)}}))
}

// mainAsKnown returns main's schema at the cut of it that one side knows.
func (of *offer) mainAsKnown(ctx context.Context, known branch.Knowledge) (*schema.Catalog, error) {
	return of.CatalogAt(ctx, lineage.Layers{{Branch: branch.Main, Cut: known[branch.Main]}})
}

// checkCopies reports the tables in which one side's copy hides writes that go because the other has dropped or rewritten it.
// Where that side has versions to lose as well, the usual checks report it.
func (ck *checker) checkCopies(ctx context.Context, merged *schema.Catalog) error {
	for _, agreed := range ck.agreed.Tables {
		ours, theirs := schema.Counterpart(ck.ours.Tables, agreed), schema.Counterpart(ck.found.Tables, agreed)
		table := schema.Counterpart(merged.Tables, agreed)
		_, whole := ck.whole[agreed.Serial()]
		side, own, other, wrote, name, keep := lineage.Table{Table: theirs, Layers: ck.target}, ck.plan.Received, ck.plan.Known, ck.targetWrote, "target", branch.Ours
		switch {
		case ck.excluded[agreed.Serial()]:
			continue
		case theirs != nil && (table == nil || whole || !ddl.Related(theirs, table)):
		case ours != nil && (table == nil || !ddl.Related(ours, table)):
			side = lineage.Table{Table: ours, Layers: lineage.Of(ck.plan.Source, ck.plan.Layers[0])}
			own, other, wrote, name, keep = other, own, ck.sourceWrote, "source", branch.Theirs
		default:
			continue
		}
		hides, err := ck.copyHidesMain(ctx, side, own, other)
		if err != nil {
			return err
		} else if !hides {
			continue
		}
		if listed, err := wrote(ctx, side.Table); err != nil {
			return err
		} else if !listed {
			ck.tableConflict(side.Table, "the "+name+" has taken main's writes to this table, and the other side drops or rewrites it", fmt.Sprint(side.ID), keep)
		}
	}
	return nil
}

// clearCopies empties the tables of a branch that land whole. It keeps its versions of side tables that it has dropped or replaced,
// and would show them again beside the source's.
func (ck *checker) clearCopies(ctx context.Context) error {
	var statements []string
	for _, l := range ck.landings {
		if l.Copies && l.Theirs.Private && l.Theirs.ID == l.Ours.ID {
			statements = append(statements, render("clear versions", l))
		}
	}
	return ck.exec(ctx, statements)
}
