package rewrite

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// stored translates an expression of a definition, which has no subquery.
func (t *Translation) stored(e *pg.Node) {
	t.Bind(e)
	t.admit()
	t.walk(e)
}

func check(refusal error) {
	if refusal != nil {
		panic(refusal)
	}
}

// include prepares a view's query that is about to be put into the statement.
func (t *Translation) include(query *pg.Node) *pg.Node {
	inner := t.nested(nil)
	inner.Bind(query)
	inner.admit()
	t.Bound.Include(inner.Bound)
	t.surveyed.versioned = true
	return query
}

// survey notes what must be known of the whole statement before any part is translated.
func (t *Translation) survey(statement *pg.Node) {
	writes := 0
	inspect(statement, func(n *pg.Node) bool {
		switch v := n.Node.(type) {
		case *pg.Node_RangeVar:
			t.surveyed.versioned = t.surveyed.versioned || !t.Find(schema.Name{Schema: v.RangeVar.Schemaname, Name: v.RangeVar.Relname}).System
		case *pg.Node_FuncCall:
			t.surveyed.versioned = t.surveyed.versioned || len(t.Bound.Of(n).Routines) > 0
		case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
			writes++
		}
		return true
	})
	t.surveyed.versioned, t.surveyed.severalWrites = t.surveyed.versioned || writes > 0, writes > 1
	if t.surveyed.severalWrites {
		t.checkUnreadCascades(statement)
	}
	if t.surveyed.versioned {
		t.Guards.Widen(statement)
	}
}

func (t *Translation) volatile(f *pg.FuncCall) bool {
	return t.Traits(qualified(f.Funcname)).Volatile
}

// statementText translates a statement that is part of a definition.
func (t *Translation) statementText(sql string) string {
	statement := parse(sql)
	t.inner(statement)
	return deparse(statement)
}

func (t *Translation) usersFunctions(names []string) []string {
	return must(t.branch.rewriter.runtime.UsersFunctions(t.Context, names))
}
