package land

import (
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch's revert can bring back a table that main has dropped. Its rows are then no writes that main has yet to
// receive, so it must land whole.

// landReturned finds such tables.
func (st *staging) landReturned(merged *schema.Catalog) {
	if st.plan.Undo != nil {
		return
	}
	for _, ours := range st.ours.Tables {
		table, theirs := schema.Counterpart(merged.Tables, ours), schema.Counterpart(st.found.Tables, ours)
		if table != nil && theirs == nil && !ours.Private {
			st.landWhole(ours)
		}
	}
}

// passKeys moves each sequence that has come back to main that way past the keys in its table. Its position went with it.
func (tx *transaction) passKeys(ctx context.Context) error {
	inOurs, inFound := schema.Counterparts(tx.ours.Sequences), schema.Counterparts(tx.found.Sequences)
	for _, made := range tx.theirs.Sequences {
		ours := inOurs(made)
		if ours == nil || ours.Real != nil || made.OwnerTable == nil || inFound(made) != nil {
			continue
		}
		if !isInteger(tx.theirs.Table(*made.OwnerTable).Column(made.OwnerColumn)) {
			continue
		}
		last, err := ask.One[*int64](ctx, tx.conn, fmt.Sprintf(`SELECT %s(%s)::int8 FROM %s`,
			map[bool]string{true: "max", false: "min"}[made.Shape().Increment > 0], schema.Quote(made.OwnerColumn), made.OwnerTable.SQL()))
		if err == nil && last != nil {
			err = tx.movePast(ctx, made, *last)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
