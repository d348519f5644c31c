package land

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// detach makes tables of main's partitions that the source has detached.
func (tx *transaction) detach(ctx context.Context, owner string, m *ddl.Merge, merged *schema.Catalog) error {
	statements, detached := m.Detach(tx.theirs, merged)
	if statements == nil {
		return nil
	}
	if err := tx.change(ctx, owner, statements); err != nil {
		return err
	}
	return tx.tie(ctx, detached, nil)
}

// A ledger removes rows by their values, and nets a removal against the addition of an equal row. So where the merge takes
// a partition from a table of main's that has no key, the source's removals must not land, and it may have added nothing.

// vacate notes the rows that go with such partitions, and refuses if the source has any like them.
func (st *staging) vacate(ctx context.Context, merged *schema.Catalog) error {
	for _, theirs := range st.found.Tables {
		table, ours := schema.Counterpart(merged.Tables, theirs), schema.Counterpart(st.ours.Tables, theirs)
		if _, whole := st.whole[theirs.Serial()]; whole || table == nil || ours == nil || len(theirs.Key) > 0 || !dropsPartition(theirs, table) {
			continue
		}
		var constraints []string
		for _, p := range theirs.Partitions {
			if next := table.Partition(p.Name); next == nil || next.Bound != p.Bound {
				constraints = append(constraints, cmp.Or(p.Constraint, "true"))
			}
		}
		gone := vacancy{theirs, strings.Join(constraints, " OR ")}
		if pure, err := ddl.Plannable(ctx, st.conn, st.found, gone.condition); err != nil {
			return err
		} else if !pure {
			gone.condition = "true"
		}
		rows := render("plain rows", lineage.Table{Table: ours, Layers: lineage.Of(st.plan.Source, st.plan.Layers[0])})
		inside := gone.holds(ours, func(c *schema.Column) string { return "o." + schema.Quote(c.Name) })
		if refilled, err := ask.One[bool](ctx, st.conn, "SELECT EXISTS (SELECT FROM ("+rows+") o WHERE "+inside+")"); err != nil {
			return err
		} else if refilled {
			return branch.ErrUnsupported.Withf("%s has no key, and the source has taken a partition from it and has rows where that was; "+
				"make that change on main, or leave the table out", theirs.Display())
		}
		if st.vacated == nil {
			st.vacated = map[uint32]vacancy{}
		}
		st.vacated[theirs.Serial()] = gone
	}
	return nil
}

// A vacancy is the part of a table whose partitions go.
type vacancy struct {
	table     *schema.Table
	condition string // over its columns
}

// holds returns SQL that tells whether a row of another generation of the table is in that part.
func (v vacancy) holds(of *schema.Table, value func(*schema.Column) string) string {
	var columns []string
	for _, c := range lineage.Columns(v.table) {
		if own := of.ColumnByID(v.table.ColumnID(c)); own != nil {
			columns = append(columns, value(own)+" AS "+schema.Quote(c.Name))
		}
	}
	return fmt.Sprintf("(SELECT %s FROM (SELECT %s) t) IS TRUE", v.condition, strings.Join(columns, ", "))
}
