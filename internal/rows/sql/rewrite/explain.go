package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// explain keeps ANALYZE from counting for any node but the top one. The others
// count rows that the branch cannot see, and so could be asked about them.
func (t *Translation) explain(n *pg.Node) bool {
	s := n.GetExplainStmt()
	analyzes, format := false, "text"
	plain := &pg.ExplainStmt{Query: s.Query}
	for _, item := range s.Options {
		option := item.GetDefElem()
		value := strings.ToLower(option.Arg.GetString_().GetSval())
		switch option.Defname {
		case "analyze":
			analyzes = value != "false" && value != "off" && (option.Arg.GetInteger() == nil || option.Arg.GetInteger().Ival != 0)
		case "format":
			format = value
		}
		if slices.Contains([]string{"format", "verbose", "costs", "settings"}, option.Defname) {
			plain.Options = append(plain.Options, item)
		}
	}
	parameters, written := syntax.CountParams(s.Query), clone(s.Query)
	known := t.statement(s.Query)
	if known {
		t.admitPlan(t.plannedTables(written))
	}
	if !analyzes || !known {
		t.result = Statement{}
		return known
	}
	if parameters > 0 || t.Routine || format != "text" && format != "json" {
		panic(sqlstate.Hinted(unsupported("EXPLAIN ANALYZE with parameters, in a function, or as XML or YAML"), "Write the values into the statement."))
	}
	texts := schema.Literal(deparse(&pg.Node{Node: &pg.Node_ExplainStmt{ExplainStmt: plain}})) + ", " + schema.Literal(deparse(n))
	n.Node = parse(fmt.Sprintf(`SELECT * FROM tine_run.explain_%s(%s) "QUERY PLAN"`, format, texts)).Node
	t.result.Tag = "EXPLAIN"
	return true
}
