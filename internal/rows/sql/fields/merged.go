package fields

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// TypeMergedRows gives the whole rows of a MERGE's source and target their named types.
// The rewrite reads both from subqueries, whose rows are mere records.
func (in Input) TypeMergedRows(statement *pg.Node) {
	sides := map[any]bool{} // the RangeVar or RangeFunction of each
	note := func(n *pg.Node) {
		if merge := n.GetMergeStmt(); merge != nil {
			sides[merge.Relation], sides[syntax.Unwrap(merge.SourceRelation)] = true, true
		}
	}
	if !syntax.Contains(statement, func(n *pg.Node) bool { return n.GetMergeStmt() != nil }) {
		return
	}
	retype := func(n *pg.Node, scope []analysis.Item) {
		parts := slices.DeleteFunc(syntax.NameParts(n.GetColumnRef().GetFields()), func(part string) bool { return part == "" })
		if len(parts) == 0 {
			return
		}
		if named := analysis.Named(scope, parts[len(parts)-1]); len(named) > 0 && sides[syntax.Unwrap(named[len(named)-1].Item)] {
			in.typeRow(n, named[len(named)-1], scope)
		}
	}
	var look func(n *pg.Node, scope []analysis.Item) bool
	look = func(n *pg.Node, scope []analysis.Item) bool {
		note(n)
		switch {
		case n.GetResTarget() != nil:
			syntax.KeepName(n.GetResTarget(), func() { in.Scoped(n.GetResTarget(), scope, look) })
		case n.GetColumnRef() != nil && !syntax.IsStar(n):
			retype(n, scope)
		case n.GetFuncCall() != nil: // where a star is one value
			in.Scoped(n.GetFuncCall(), scope, look)
			for _, argument := range n.GetFuncCall().Args {
				if syntax.IsStar(argument) {
					retype(argument, scope)
				}
			}
		default:
			return true
		}
		return false
	}
	in.Scoped(statement, nil, look)
}

// typeRow casts a reference that has the name of one side of a MERGE, if it is to that side's whole row.
// The row stays null where a clause has none.
func (in Input) typeRow(n *pg.Node, side analysis.Item, scope []analysis.Item) {
	name, known := schema.Quote(side.Name), in.Bound.Of(n)
	var typed *pg.Node
	switch r := side.Item.GetRangeVar(); {
	case known.Whole && known.Type != nil && known.Type.Kind == "c":
		typed = syntax.Expression(fmt.Sprintf("ROW(%s.*)::%s", name, known.Type.SQL()))
	case r == nil || !in.Among(side.CTEs).Resolve(r).Temp:
		return
	case known.Whole:
		typed = syntax.Expression(fmt.Sprintf("ROW(%s.*)::pg_temp.%s", name, schema.Quote(r.Relname)))
	default: // A temporary relation's columns are not known, so PostgreSQL must still choose between a column and the row.
		others := slices.DeleteFunc(slices.Clone(scope), func(other analysis.Item) bool { return other.Name == side.Name })
		if _, none := in.HasColumn(others, side.Name); !none || len(n.GetColumnRef().Fields) > 1 {
			return
		}
		typed = syntax.Expression(fmt.Sprintf("(SELECT %[1]s FROM CAST(ROW(%[1]s.*) AS pg_temp.%[2]s) %[1]s)", name, schema.Quote(r.Relname)))
		typed.GetSubLink().Subselect.GetSelectStmt().FromClause[0].GetRangeFunction().Alias.Colnames = r.Alias.GetColnames()
	}
	n.Node = syntax.Expression(fmt.Sprintf("CASE WHEN pg_catalog.num_nulls(%s.*) OPERATOR(pg_catalog.=) 0 THEN $1 END", name), typed).Node
}
