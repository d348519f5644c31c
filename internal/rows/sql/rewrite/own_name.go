package rewrite

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/identity"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A function's copy has a hidden name. PostgreSQL would use the function's own to qualify its parameters, and to name what it returns.

// labelledVariables lists those that a body in PL/pgSQL may qualify with its function's name.
func labelledVariables(f *schema.Function, s *pg.CreateFunctionStmt) []string {
	variables := []string{"found"}
	if f.Result == "trigger" {
		variables = append(variables, "new", "old", "tg_op", "tg_name", "tg_when", "tg_level",
			"tg_relid", "tg_table_schema", "tg_table_name", "tg_relname", "tg_nargs", "tg_argv")
	}
	for _, parameter := range s.Parameters {
		variables = append(variables, parameter.GetFunctionParameter().Name)
	}
	return variables
}

// requalifyParameters gives the copy's name to each parameter that a statement in SQL qualifies with the function's.
// A column of a relation with that name comes first.
func (t *Translation) requalifyParameters(statement *pg.Node, function, hidden string, parameters identity.Arguments) {
	t.Scoped(statement, nil, func(n *pg.Node, scope []analysis.Item) bool {
		parts := nameParts(n.GetColumnRef().GetFields())
		if len(parts) < 2 || parts[0] != function || parts[1] == "" {
			return true
		}
		_, isParameter := parameters[parts[1]]
		if _, noColumn := t.HasColumn(analysis.Named(scope, function), parts[1]); isParameter && noColumn {
			n.GetColumnRef().Fields[0] = pg.MakeStrNode(hidden)
		}
		return true
	})
}

// rangeFunction translates functions in FROM, and keeps the names that they give to the relation and its columns.
func (t *Translation) rangeFunction(n *pg.Node) {
	f, renamed := n.GetRangeFunction(), false
	name, headings := syntax.NameOf(n), t.Bound.Of(n).Headings
	for _, pair := range f.Functions {
		call := pair.GetList().Items[0]
		before := syntax.ColumnName(call)
		t.walk(pair)
		renamed = renamed || syntax.ColumnName(call) != before
	}
	t.walkAll(f.Coldeflist)
	if !renamed {
		return
	}
	f.Alias = cmp.Or(f.Alias, &pg.Alias{Aliasname: name})
	if given := len(f.Alias.Colnames); len(f.Functions) > 1 && given < len(headings) { // the alias names the column of one that is alone
		f.Alias.Colnames = append(f.Alias.Colnames, nameNodes(headings[given:]...)...)
	}
}
