package land

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch's revert can bring back a table that main has dropped. Its rows are then no writes that main has yet to
// receive, so it must land whole.

// landReturned finds such tables. If the drop was main's own, the branch has no say in it, which is a conflict.
func (st *staging) landReturned(merged *schema.Catalog) {
	if st.plan.Undo != nil {
		return
	}
	for _, ours := range st.ours.Tables {
		table, theirs := schema.Counterpart(merged.Tables, ours), schema.Counterpart(st.found.Tables, ours)
		undone := st.plan.Unseen.Where(func(o branch.Omission) bool {
			return o.All && slices.ContainsFunc(o.Pieces, func(p branch.Piece) bool { return p.Key == fmt.Sprint(ours.Serial()) })
		})
		switch {
		case table == nil && theirs == nil && undone != nil && schema.Counterpart(st.agreed.Tables, ours) == nil:
			st.tableConflict(ours, "the target has dropped this table, and the source has reverted that; to have it back, copy it to a new table", "", branch.Theirs)
		case table != nil && theirs == nil && !ours.Private:
			st.landWhole(ours)
		}
	}
}

// passKeys moves each sequence that has come back to main that way past the keys in its table. Its position went with it.
func (st *staging) passKeys(ctx context.Context) error {
	inOurs, inFound := schema.Counterparts(st.ours.Sequences), schema.Counterparts(st.found.Sequences)
	for _, made := range st.theirs.Sequences {
		ours := inOurs(made)
		if ours == nil || ours.Real != nil || made.OwnerTable == nil || inFound(made) != nil {
			continue
		}
		if c := st.theirs.Table(*made.OwnerTable).Column(made.OwnerColumn); !slices.Contains([]string{"smallint", "integer", "bigint"}, c.Type) {
			continue
		}
		last, err := ask.One[*int64](ctx, st.conn, fmt.Sprintf(`SELECT %s(%s)::int8 FROM %s`,
			map[bool]string{true: "max", false: "min"}[made.Shape().Increment > 0], schema.Quote(made.OwnerColumn), made.OwnerTable.SQL()))
		if err == nil && last != nil {
			err = st.movePast(ctx, made, *last)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
