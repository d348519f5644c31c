package views

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// router is a table or partition that has partitions, any of which may be missing for a row.
type router struct {
	schema.Name
	Holds string // SQL for whether the row is within its own bounds
	Key   string // SQL for the row's key, as an error shows it
}

// Routers returns them for tine_new, each before those above it. PostgreSQL's error names the first that holds the row.
func (t table) Routers() (routers []router) {
	for _, p := range slices.Backward(t.Parts()) {
		if p.PartitionBy != "" {
			routers = append(routers, router{p.Name, t.Expression(cmp.Or(p.Constraint, "true"), "tine_new"), t.shownKey(p.PartitionBy)})
		}
	}
	return routers
}

func (t table) shownKey(partitionBy string) string {
	var names, values []string
	for _, key := range syntax.Parse("CREATE TABLE t () PARTITION BY " + partitionBy).GetCreateStmt().GetPartspec().GetPartParams() {
		column := key.GetPartitionElem().GetName()
		if e := key.GetPartitionElem().GetExpr(); e != nil {
			text := syntax.DeparseExpression(e)
			if e.GetFuncCall() == nil && e.GetCoalesceExpr() == nil && e.GetMinMaxExpr() == nil {
				text = "(" + text + ")"
			}
			names, values = append(names, text), append(values, t.Expression(text, "tine_new"))
			continue
		}
		names = append(names, syntax.DeparseExpression(pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(column)}, -1)))
		values = append(values, t.field("tine_new", column))
	}
	return shownWith(" = ", names, values)
}
