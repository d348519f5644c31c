package bind

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// maxExpansion bounds the relations that one view stands for. Views can name each other twice at each level.
const maxExpansion = 2000

// ErrTooComplex refuses a short text that would keep the node busy for long.
var ErrTooComplex = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooComplex, "statement is too complex for a branch"),
	"Its views or WITH queries expand to too many relations.")

// Definition parses a view's query. PostgreSQL prints some CYCLE clauses in a form that its own grammar rejects.
func Definition(view *schema.View) (query *pg.Node) {
	err := syntax.Attempt(func() { query = syntax.Parse(view.Definition) })
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == sqlstate.Syntax {
		panic(sqlstate.Hinted(syntax.Unsupported("the definition of view %s", view.Name.Name),
			"It has a CYCLE clause with its own mark values, or syntax that is new in PostgreSQL 18."))
	}
	return syntax.Must(query, err)
}

// ViewQuery is Definition, for a query that is to be run.
func (n *Names) ViewQuery(view *schema.View) *pg.Node {
	query := Definition(view)
	if strings.Contains(view.Definition, " WITH ORDINALITY ") || strings.Contains(view.Definition, "ROWS FROM(") {
		n.bindPrinted(view, query)
	}
	return query
}

func (n *Names) bindPrinted(view *schema.View, query *pg.Node) []Column {
	n.CheckView(view)
	return (&binder{Scope: Scope{Names: n}, result: newResult(Scope{}), printed: true}).query(query, nil)
}

// padAliases keeps the aliases that follow a function's on their own columns. PostgreSQL prints one for each column that
// there was when the view was made, and the composite types whose columns stop at ends may have gained more.
func padAliases(alias *pg.Alias, columns int, ends []int) {
	gained := columns - len(alias.GetColnames())
	if gained <= 0 || gained == columns || len(ends) == 0 {
		return
	} else if len(ends) > 1 || ends[0] < gained {
		panic(sqlstate.Hinted(syntax.Unsupported("a view of several functions' rows, some of which have gained columns,"), "Drop the view, and make it again."))
	}
	for at := ends[0] - gained; at < ends[0]; at++ {
		alias.Colnames = slices.Insert(alias.Colnames, at, pg.MakeStrNode(fmt.Sprint("tine_later_", at)))
	}
}

// CheckView refuses a view that is defined by itself, or is too large. Once it has passed, following its definition ends.
func (n *Names) CheckView(view *schema.View) { n.size(view, map[*schema.View]bool{}) }

func (n *Names) size(view *schema.View, begun map[*schema.View]bool) int {
	if view == nil || view.Kind != "v" {
		return 1
	}
	if known, ok := n.sizes.Load(view); ok {
		return known.(int)
	}
	if begun[view] {
		panic(sqlstate.Errorf(sqlstate.InvalidDefinition, `infinite recursion detected in rules for relation "%s"`, view.Name.Name))
	}
	begun[view] = true
	total := 1
	syntax.Inspect(Definition(view), func(node *pg.Node) bool {
		if r := node.GetRangeVar(); r != nil {
			total += n.size(n.Relations[schema.Name{Schema: r.Schemaname, Name: r.Relname}].View, begun)
		}
		if total > maxExpansion || len(begun) > maxExpansion {
			panic(ErrTooComplex)
		}
		return true
	})
	n.sizes.Store(view, total)
	return total
}

func (n *Names) viewColumns(view *schema.View) []Column {
	if view.Layout != nil {
		return n.tableColumns(view.Layout)
	}
	var results []Column
	if view.Kind == "v" {
		results = n.bindPrinted(view, Definition(view))
	}
	columns := make([]Column, len(view.Columns))
	for i, name := range view.Columns {
		columns[i].Name = name
		if len(results) == len(columns) {
			columns[i].Value = results[i].Value
		}
	}
	return columns
}
