package analysis

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// HideExtras spells out the stars and whole rows of relations that are about to gain a column.
func (a *Statement) HideExtras(statement *pg.Node, gains func(item *pg.Node) bool) {
	a.Scoped(statement, nil, func(n *pg.Node, scope []Item) bool {
		own := a.RelationsOf(syntax.Unwrap(n))
		h := hider{a, slices.Concat(scope, own), gains}
		results := func(list []*pg.Node, from ...*pg.Node) []*pg.Node {
			if slices.ContainsFunc(own, func(r Item) bool { return gains(r.Item) }) {
				list = splitStars(list, from)
			}
			return h.expand(list)
		}
		switch v := syntax.Unwrap(n).(type) {
		case *pg.SelectStmt:
			v.TargetList = results(v.TargetList, v.FromClause...)
		case *pg.UpdateStmt:
			v.ReturningList = results(v.ReturningList, append([]*pg.Node{own[0].Item}, v.FromClause...)...)
		case *pg.DeleteStmt:
			v.ReturningList = results(v.ReturningList, append([]*pg.Node{own[0].Item}, v.UsingClause...)...)
		case *pg.RowExpr:
			v.Args = h.expand(v.Args)
		case *pg.ResTarget:
			if r, columns := h.whole(v.Val); columns != nil && v.Name == "" {
				v.Name = r.Name
			}
		case *pg.FuncCall:
			for _, argument := range v.Args {
				h.spellRow(argument, len(a.OwnFunctions(syntax.Qualified(v.Funcname))) > 0)
			}
		case *pg.ColumnRef:
			h.spellRow(n, false)
		}
		return true
	})
}

// hider is HideExtras at one place in the statement.
type hider struct {
	*Statement
	scope []Item
	gains func(item *pg.Node) bool
}

// whole returns the columns of the relation whose row e is, if that gains one.
func (h hider) whole(e *pg.Node) (r Item, columns []*pg.Node) {
	parts := syntax.NameParts(e.GetColumnRef().GetFields())
	if len(parts) == 0 || len(parts) > 2 || len(parts) == 2 && parts[1] != "" {
		return r, nil
	}
	rows := Named(h.scope, parts[0])
	if len(rows) == 0 || !h.gains(rows[len(rows)-1].Item) {
		return r, nil
	}
	r = rows[len(rows)-1]
	names, known := h.Among(r.CTEs).ItemColumns(r.Item)
	if !known {
		panic(errStar)
	}
	if len(parts) == 1 && slices.Contains(names, parts[0]) {
		return r, nil
	}
	for _, name := range names {
		columns = append(columns, syntax.Column(r.Name, name))
	}
	return r, columns
}

// expand takes a list of results or of values.
func (h hider) expand(list []*pg.Node) (expanded []*pg.Node) {
	for _, element := range list {
		value := cmp.Or(element.GetResTarget().GetVal(), element)
		_, columns := h.whole(value)
		if columns == nil || !syntax.IsStar(value) {
			expanded = append(expanded, element)
			continue
		}
		for _, c := range columns {
			if value != element {
				c = syntax.Target("", c)
			}
			expanded = append(expanded, c)
		}
	}
	return expanded
}

// spellRow can do so for a subquery, whose row has no type, only where the context will give it one.
func (h hider) spellRow(e *pg.Node, typed bool) {
	switch r, columns := h.whole(e); {
	case columns == nil:
	case r.Item.GetRangeVar() != nil:
		e.Node = TypedRow(h.Among(r.CTEs).Resolve(r.Item.GetRangeVar()).Name, columns).Node
	case typed:
		e.Node = syntax.Expression("ROW()").Node
		e.GetRowExpr().Args = columns
	default:
		panic(errStar)
	}
}

var errStar = sqlstate.Hinted(syntax.Unsupported("this use of a whole row, beside ctid or FOR UPDATE,"), "Name the columns.")

// TypedRow makes a row of a relation's type.
func TypedRow(rowType schema.Name, columns []*pg.Node) *pg.Node {
	row := syntax.Expression(fmt.Sprintf("ROW()::%s", rowType.SQL()))
	row.GetTypeCast().Arg.GetRowExpr().Args = columns
	return row
}

// splitStars replaces a bare star by one for each relation.
func splitStars(targets, from []*pg.Node) (split []*pg.Node) {
	for _, n := range syntax.Joins(from...) {
		if n.GetJoinExpr().IsNatural || n.GetJoinExpr().Alias != nil {
			panic(errStar)
		}
	}
	for _, n := range targets {
		if value := n.GetResTarget().Val; !syntax.IsStar(value) || len(value.GetColumnRef().GetFields()) != 1 {
			split = append(split, n)
			continue
		}
		for _, item := range syntax.Leaves(from...) {
			if syntax.NameOf(item) == "" || slices.ContainsFunc(syntax.Joins(from...), func(n *pg.Node) bool { return len(n.GetJoinExpr().UsingClause) > 0 }) {
				panic(errStar)
			}
			split = append(split, syntax.Results("%s.*", schema.Quote(syntax.NameOf(item)))...)
		}
	}
	return split
}
