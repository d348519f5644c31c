package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// sourceResults returns what to read of a named source. The whole row of a function that returns a
// scalar is that scalar, which it would not be once read from a WITH query. So it gets a column of its own.
func (m *merging) sourceResults(name string) []*pg.Node {
	if m.SourceRelation.GetRangeFunction() == nil {
		return results("*")
	}
	whole := false
	for _, part := range slices.Concat([]*pg.Node{m.JoinCondition}, m.MergeWhenClauses, m.ReturningList) {
		inspect(part, func(n *pg.Node) bool {
			if parts := nameParts(n.GetColumnRef().GetFields()); slices.Equal(parts, []string{name}) {
				known := m.Bound.Of(n)
				whole = whole || known.Type != nil && known.From == "" && !known.Variable
				if known.Type == nil && known.From == "" && !known.Variable && m.namesResultOtherwise(name) {
					panic(sqlstate.Hinted(unsupported("the whole row of %s, in MERGE from a polymorphic or overloaded function,", name), "Name the column."))
				}
			}
			operands := append([]*pg.Node{n.GetTypeCast().GetArg(), n.GetAExpr().GetLexpr(), n.GetAExpr().GetRexpr()}, n.GetFuncCall().GetArgs()...)
			for _, operand := range operands {
				if slices.Equal(nameParts(operand.GetColumnRef().GetFields()), []string{name, ""}) && len(m.Bound.Of(operand).Fields) < 2 {
					panic(sqlstate.Hinted(unsupported("%s.* as a value, in MERGE from a function,", name), "Name the column."))
				}
			}
			return true
		})
	}
	switch {
	case !whole:
		return results("*")
	case contains(&pg.List{Items: m.ReturningList}, isStar):
		panic(sqlstate.Hinted(unsupported("MERGE with RETURNING *, that uses the whole row of a function,"), "Name the columns."))
	}
	return results("*, %s", schema.Quote(name))
}

// namesResultOtherwise reports whether the source may be a function of one column, which does not have the source's name.
func (m *merging) namesResultOtherwise(name string) bool {
	return contains(m.SourceRelation, func(n *pg.Node) bool {
		return slices.ContainsFunc(m.Bound.Of(n).Routines, func(f *schema.Function) bool {
			return !slices.Contains([]string{"", name}, bind.ResultName(f))
		})
	})
}
