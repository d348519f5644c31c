package land

import (
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Statement renders a template for a table that no side has altered.
func Statement(name string, plan *branch.Merge, table *schema.Table) string {
	l := newLanding(plan, table, table, lineage.Table{Table: table, Layers: lineage.Of(plan.Target, nil)})
	l.Began = plan.Layers[0].Rows.Snapshot.String()
	return render(name, l)
}
