package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// foreignQuery is the argument of the template "foreign writes".
type foreignQuery struct {
	Landing *landing
	Until   lineage.Layer
	Since   lineage.Layers // empty if the work is all of its branch's
}

// findMixed returns the rows that a revert writes and that its plan's Foreign wrote too, or nil if that cannot be told.
// An update may have taken such a row to another key, or in a table without a key to another entry. Then that is the whole table.
func (st *staging) findMixed(ctx context.Context) (*branch.Omission, error) {
	if st.plan.Foreign == nil || st.altering() {
		return nil, nil
	}
	mixed := &branch.Omission{}
	for _, table := range st.written {
		l := newLanding(st.plan, table, nil, lineage.Table{Table: table})
		keys, known, err := st.foreignKeys(ctx, l)
		if err != nil {
			return nil, err
		}
		if !known || len(keys) > 0 {
			mixed.Tables = append(mixed.Tables, table.Serial())
		}
		if known && len(keys) > 0 {
			mixed.Partial = append(mixed.Partial, l.nameKeys(keys)...)
		}
	}
	return mixed, nil
}

// foreignKeys does that for one table, which every such branch must store as the target does.
func (st *staging) foreignKeys(ctx context.Context, l *landing) (keys []string, known bool, err error) {
	if len(l.Ours.Key) == 0 {
		return nil, false, nil
	}
	var writers []int64
	for _, work := range st.plan.Foreign {
		writers = append(writers, int64(work.Until.Cut.Branch))
		catalog, err := st.CatalogAt(ctx, lineage.At(work.Until))
		if err != nil {
			return nil, false, err
		} else if table := schema.Counterpart(catalog.Tables, l.Ours.Table); table == nil || table.ID != l.Ours.ID {
			return nil, false, nil
		}
		query := foreignQuery{Landing: l, Until: lineage.At(work.Until)[0]}
		if work.Since != nil {
			query.Since = lineage.FromCuts([]*branch.Cut{work.Since})
		}
		found, err := ask.All[string](ctx, st.Pool, render("foreign writes", query), maxPartialKeys+1)
		if err != nil {
			return nil, false, err
		}
		keys = append(keys, found...)
		if len(found) > maxPartialKeys {
			return nil, false, nil
		}
	}
	moved, err := ask.One[bool](ctx, st.Pool, render("undoes a move", l), keys, writers)
	slices.Sort(keys)
	return slices.Compact(keys), !moved, err
}
