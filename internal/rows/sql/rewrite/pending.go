package rewrite

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// checkSettled returns a call that fails if the transaction has put off a check of the table, or has a cursor open on it. See runtime_pending.sql.
func checkSettled(table *schema.Table, command string) string {
	return fmt.Sprintf("tine_run.check_settled(%d, %d, %s, '%s')", table.OID, table.ID, schema.Literal(table.Name.Name), command)
}

// withUses adds to a statement the views that it reads, and its tables, which the text of a cursor would not show.
func (t *Translation) withUses(sql string) string {
	if t.viewsRead == nil {
		return sql
	}
	first, rest, _ := strings.Cut(sql, " ") // PL/pgSQL drops a comment at the end
	return fmt.Sprintf("%s /*tine views %d tables %d*/ %s", first, t.viewsRead, t.tablesRead, rest)
}

// settledSteps returns such a step for each table or view that a change needs to be left alone.
func (t *Translation) settledSteps(n *pg.Node) (steps []step) {
	check := func(name schema.Name, command string) {
		if relation := t.Find(name); relation.Table != nil {
			steps = append(steps, step{SQL: "SELECT " + checkSettled(relation.Table, command)})
		} else if relation.View != nil && relation.View.Kind == "m" { // a query keeps no other view open
			steps = append(steps, step{SQL: "SELECT " + checkSettled(&schema.Table{Object: relation.View.Object}, command)})
		}
	}
	if r := n.GetRefreshMatViewStmt().GetRelation(); r != nil {
		check(schema.Name{Schema: r.Schemaname, Name: r.Relname}, "REFRESH MATERIALIZED VIEW")
	}
	if r := n.GetAlterTableStmt().GetRelation(); r != nil {
		check(schema.Name{Schema: r.Schemaname, Name: r.Relname}, "ALTER TABLE")
	}
	if r := n.GetIndexStmt().GetRelation(); r != nil {
		check(schema.Name{Schema: r.Schemaname, Name: r.Relname}, "CREATE INDEX")
	}
	for _, object := range n.GetDropStmt().GetObjects() {
		if kind := n.GetDropStmt().RemoveType; kind == pg.ObjectType_OBJECT_TABLE || kind == pg.ObjectType_OBJECT_MATVIEW {
			check(qualified(object.GetList().Items), "DROP TABLE")
		}
	}
	return steps
}
