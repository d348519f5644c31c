package rewrite

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// hideExtras spells out the stars and whole rows of relations that are about to gain a column.
func (t *Translation) hideExtras(statement *pg.Node, gains func(item *pg.Node) bool) {
	t.scoped(statement, nil, func(n *pg.Node, scope []inScope) bool {
		own := t.relationsOf(unwrap(n))
		h := hider{t, slices.Concat(scope, own), gains}
		results := func(list []*pg.Node, from ...*pg.Node) []*pg.Node {
			if slices.ContainsFunc(own, func(r inScope) bool { return gains(r.item) }) {
				list = splitStars(list, from)
			}
			return h.expand(list)
		}
		switch v := unwrap(n).(type) {
		case *pg.SelectStmt:
			v.TargetList = results(v.TargetList, v.FromClause...)
		case *pg.UpdateStmt:
			v.ReturningList = results(v.ReturningList, append([]*pg.Node{own[0].item}, v.FromClause...)...)
		case *pg.DeleteStmt:
			v.ReturningList = results(v.ReturningList, append([]*pg.Node{own[0].item}, v.UsingClause...)...)
		case *pg.RowExpr:
			v.Args = h.expand(v.Args)
		case *pg.ResTarget:
			if r, columns := h.whole(v.Val); columns != nil && v.Name == "" {
				v.Name = r.name
			}
		case *pg.FuncCall:
			for _, argument := range v.Args {
				h.spellRow(argument, len(t.functions(qualified(v.Funcname))) > 0)
			}
		case *pg.ColumnRef:
			h.spellRow(n, false)
		}
		return true
	})
}

// hider is hideExtras at one place in the statement.
type hider struct {
	*Translation
	scope []inScope
	gains func(item *pg.Node) bool
}

// whole returns the columns of the relation whose row e is, if that gains one.
func (h hider) whole(e *pg.Node) (r inScope, columns []*pg.Node) {
	parts := nameParts(e.GetColumnRef().GetFields())
	if len(parts) == 0 || len(parts) > 2 || len(parts) == 2 && parts[1] != "" {
		return r, nil
	}
	rows := named(h.scope, parts[0])
	if len(rows) == 0 || !h.gains(rows[len(rows)-1].item) {
		return r, nil
	}
	r = rows[len(rows)-1]
	names, known := h.among(r.ctes).itemColumns(r.item)
	if !known {
		panic(errStar)
	}
	if len(parts) == 1 && slices.Contains(names, parts[0]) {
		return r, nil
	}
	for _, name := range names {
		columns = append(columns, column(r.name, name))
	}
	return r, columns
}

// expand takes a list of results or of values.
func (h hider) expand(list []*pg.Node) (expanded []*pg.Node) {
	for _, element := range list {
		value := cmp.Or(element.GetResTarget().GetVal(), element)
		_, columns := h.whole(value)
		if columns == nil || !isStar(value) {
			expanded = append(expanded, element)
			continue
		}
		for _, c := range columns {
			if value != element {
				c = target("", c)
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
	case r.item.GetRangeVar() != nil:
		e.Node = typedRow(h.among(r.ctes).Resolve(r.item.GetRangeVar()).Name, columns).Node
	case typed:
		e.Node = expression("ROW()").Node
		e.GetRowExpr().Args = columns
	default:
		panic(errStar)
	}
}

var errStar = sqlstate.Hinted(unsupported("this use of a whole row, beside ctid or FOR UPDATE,"), "Name the columns.")

func typedRow(rowType schema.Name, columns []*pg.Node) *pg.Node {
	row := expression(fmt.Sprintf("ROW()::%s", rowType.SQL()))
	row.GetTypeCast().Arg.GetRowExpr().Args = columns
	return row
}

// splitStars replaces a bare star by one for each relation.
func splitStars(targets, from []*pg.Node) (split []*pg.Node) {
	for _, n := range joins(from...) {
		if n.GetJoinExpr().IsNatural || n.GetJoinExpr().Alias != nil {
			panic(errStar)
		}
	}
	for _, n := range targets {
		if value := n.GetResTarget().Val; !isStar(value) || len(value.GetColumnRef().GetFields()) != 1 {
			split = append(split, n)
			continue
		}
		for _, item := range leaves(from...) {
			if nameOf(item) == "" || slices.ContainsFunc(joins(from...), func(n *pg.Node) bool { return len(n.GetJoinExpr().UsingClause) > 0 }) {
				panic(errStar)
			}
			split = append(split, results("%s.*", schema.Quote(nameOf(item)))...)
		}
	}
	return split
}
