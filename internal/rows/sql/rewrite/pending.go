package rewrite

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// checkSettled returns a call that fails if the transaction has put off a check of the table, or has a cursor open on it. See runtime_pending.sql.
func checkSettled(table *schema.Table, command string) string {
	return fmt.Sprintf("tine_run.check_settled(%d, %d, %s, '%s')", table.OID, table.ID, schema.Literal(table.Name.Name), command)
}

// settledSteps returns such a step for each table that a change needs to be left alone.
func (t *Translation) settledSteps(n *pg.Node) (steps []step) {
	check := func(name schema.Name, command string) {
		if table := t.Find(name).Table; table != nil {
			steps = append(steps, step{SQL: "SELECT " + checkSettled(table, command)})
		}
	}
	if r := n.GetAlterTableStmt().GetRelation(); r != nil {
		check(schema.Name{Schema: r.Schemaname, Name: r.Relname}, "ALTER TABLE")
	}
	if r := n.GetIndexStmt().GetRelation(); r != nil {
		check(schema.Name{Schema: r.Schemaname, Name: r.Relname}, "CREATE INDEX")
	}
	for _, object := range n.GetDropStmt().GetObjects() {
		if n.GetDropStmt().RemoveType == pg.ObjectType_OBJECT_TABLE {
			check(qualified(object.GetList().Items), "DROP TABLE")
		}
	}
	return steps
}
