package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A numeric that meets a float is cast to it, which fails if it is out of range.
// The rewriter does not know the types of expressions, so a column that could
// hold such a value is wide, and is guarded unless it meets only exact numbers.
// Wide columns are known by name, so whatever renames one must guard it first.

// wide reports whether a column can hold a number that a float4 cannot.
func wide(c *schema.Column) bool {
	const float4Digits = 37
	var precision, scale int
	if _, err := fmt.Sscanf(c.Stored, "numeric(%d,%d)", &precision, &scale); err != nil {
		return strings.TrimSuffix(c.Stored, "[]") == "numeric"
	}
	return precision-scale > float4Digits || scale > float4Digits
}

func (t *Translation) wideName(name string) bool { return t.space.names.wide[name] }

// exact reports whether e is surely no float. A bare parameter may be one.
func (t *Translation) exact(e *pg.Node) bool {
	if list := e.GetList(); list != nil {
		return !slices.ContainsFunc(list.Items, func(item *pg.Node) bool { return !t.exact(item) })
	}
	cast := e.GetTypeCast()
	return e.GetAConst() != nil || cast != nil && constant(e) && t.builtin(cast.TypeName.Names, "numeric", "int2", "int4", "int8") && t.safe(e)
}

// comparesExactly reports whether e has a column on one side and exact numbers on the other.
func (t *Translation) comparesExactly(e *pg.A_Expr) bool {
	return e.Lexpr.GetColumnRef() != nil && t.exact(e.Rexpr) || e.Rexpr.GetColumnRef() != nil && t.exact(e.Lexpr)
}

// hasWide reports whether a table among these FROM items has a wide column.
func (t *Translation) hasWide(from ...*pg.Node) bool {
	return slices.ContainsFunc(leaves(from...), func(item *pg.Node) bool {
		if item.GetRangeVar() == nil {
			return false
		}
		table := t.Resolve(item.GetRangeVar()).Table
		return table != nil && slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return wide(&c) })
	})
}

// fenceWide returns a FROM item in which no condition reaches a table whose
// wide columns are renamed by an alias, or compared by USING or NATURAL.
func (t *Translation) fenceWide(item *pg.Node, unnamed bool) *pg.Node {
	if join := item.GetJoinExpr(); join != nil {
		unnamed = unnamed || join.IsNatural || len(join.Alias.GetColnames()) > 0 || slices.ContainsFunc(nameParts(join.UsingClause), t.wideName)
		join.Larg, join.Rarg = t.fenceWide(join.Larg, unnamed), t.fenceWide(join.Rarg, unnamed)
		return item
	}
	if !unnamed && len(item.GetRangeVar().GetAlias().GetColnames()) == 0 || !t.hasWide(item) {
		return item
	}
	r, fence := item.GetRangeVar(), parse("SELECT * FROM t OFFSET 0")
	alias := &pg.Alias{Aliasname: aliasOf(r), Colnames: r.Alias.GetColnames()}
	r.Alias, fence.GetSelectStmt().FromClause[0] = &pg.Alias{Aliasname: alias.Aliasname}, item
	return subquery(fence, alias)
}
