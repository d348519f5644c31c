package rules

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// UnreadCascades refuses a statement that writes a table with statement triggers, and also cascades into it from
// a WITH query that nothing reads. PostgreSQL fires those triggers twice, and a branch would once.
func UnreadCascades(in *analysis.Statement, statement *pg.Node) {
	var written []*schema.Table
	var unread []*pg.Node
	read := map[string]bool{}
	syntax.Inspect(statement, func(n *pg.Node) bool {
		if table := writtenBy(in, n); table != nil {
			written = append(written, table)
		}
		if cte := n.GetCommonTableExpr(); cte != nil && cte.Ctequery.GetInsertStmt() == nil {
			unread = append(unread, n)
		}
		read[n.GetRangeVar().GetRelname()] = true
		return true
	})
	for _, n := range unread {
		cte := n.GetCommonTableExpr()
		parent := writtenBy(in, cte.Ctequery)
		if parent == nil || read[cte.Ctename] {
			continue
		}
		for _, child := range cascadesFrom(in, parent) {
			perStatement := func(trigger schema.Trigger) bool { return strings.Contains(trigger.Definition, " FOR EACH STATEMENT ") }
			if slices.Contains(written, child) && slices.ContainsFunc(child.Triggers, perStatement) {
				panic(syntax.Unsupported("writing table %s, which has statement triggers, both directly and by a cascade from a WITH query that nothing reads,", child.Name.Name))
			}
		}
	}
}

// writtenBy returns the table that a node writes, if it is such a statement.
func writtenBy(in *analysis.Statement, n *pg.Node) *schema.Table {
	for _, r := range []*pg.RangeVar{n.GetInsertStmt().GetRelation(), n.GetUpdateStmt().GetRelation(), n.GetDeleteStmt().GetRelation(), n.GetMergeStmt().GetRelation()} {
		if r != nil {
			return in.Find(schema.Name{Schema: r.Schemaname, Name: r.Relname}).Table
		}
	}
	return nil
}

// cascadesFrom returns the other tables that foreign keys' actions can reach from one.
func cascadesFrom(in *analysis.Statement, parent *schema.Table) []*schema.Table {
	reached := []*schema.Table{parent}
	for i := 0; i < len(reached); i++ {
		acts := func(key schema.ForeignKey) bool {
			return in.Catalog.Table(key.Parent) == reached[i] && strings.ContainsAny(key.OnDelete+key.OnUpdate, "cnd")
		}
		for _, child := range in.Catalog.Tables {
			if !slices.Contains(reached, child) && slices.ContainsFunc(child.ForeignKeys, acts) {
				reached = append(reached, child)
			}
		}
	}
	return reached[1:]
}
