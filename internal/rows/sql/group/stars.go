package group

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A column is one of those that a star stands for.
type column struct {
	of, name string // of is empty if its item has no name, or if it is merged
	merged   bool   // by USING or NATURAL
}

// reference returns nil if there is no way to name it.
func (c column) reference() *pg.Node {
	switch {
	case c.merged:
		return syntax.Column(c.name)
	case c.of != "":
		return syntax.Column(c.of, c.name)
	}
	return nil
}

// plainStars writes t.* for a result that is (t).* or (t.*).*, where t is surely an item of FROM. PostgreSQL takes them for the same.
func plainStars(in *analysis.Statement, s *pg.SelectStmt) {
	for _, n := range s.TargetList {
		result := n.GetResTarget()
		fields := result.Val.GetAIndirection()
		if len(fields.GetIndirection()) != 1 || !syntax.IsStar(result.Val) {
			continue
		}
		parts, row := syntax.NameParts(fields.Arg.GetColumnRef().GetFields()), in.Bound.Of(fields.Arg)
		switch {
		case row.Fields == nil:
		case len(parts) == 2 && parts[1] == "":
			result.Val = fields.Arg
		case len(parts) == 1 && row.From == parts[0] && !row.Outer && slices.ContainsFunc(syntax.Leaves(s.FromClause...), func(item *pg.Node) bool {
			names, known := in.ItemColumns(item)
			return syntax.NameOf(item) == row.From && known && !slices.Contains(names, row.From)
		}):
			ref := fields.Arg.GetColumnRef()
			ref.Fields = append(ref.Fields, pg.MakeAStarNode())
			result.Val = fields.Arg
		}
	}
}

// starred returns the columns that a result stands for, and false if it is no star or they are not known.
func (src source) starred(value *pg.Node) ([]column, bool) {
	if value.GetColumnRef() == nil || !syntax.IsStar(value) {
		return nil, false
	}
	items := src.query.FromClause
	if of := syntax.Qualified(value.GetColumnRef().Fields).Schema; of != "" {
		items = slices.DeleteFunc(slices.Concat(syntax.Leaves(items...), syntax.Joins(items...)), func(item *pg.Node) bool { return syntax.NameOf(item) != of })
		if len(items) != 1 {
			return nil, false
		}
	}
	return src.columnsOf(items...)
}

func (src source) columnsOf(items ...*pg.Node) (columns []column, known bool) {
	for _, item := range items {
		names, known := src.ItemColumns(item)
		if !known {
			return nil, false
		}
		join := item.GetJoinExpr()
		if join == nil || join.Alias != nil {
			for _, name := range names {
				columns = append(columns, column{of: syntax.NameOf(item), name: name})
			}
			continue
		}
		sides, _ := src.columnsOf(join.Larg, join.Rarg)
		merged := names[:min(max(len(sides)-len(names), 0), len(names))] // they come first, and each stands for two
		for _, name := range merged {
			columns = append(columns, column{name: name, merged: true})
		}
		columns = append(columns, slices.DeleteFunc(sides, func(c column) bool { return slices.Contains(merged, c.name) })...)
	}
	return columns, true
}

// numbered returns the result at a place, or nil. A star whose columns are not known counts as one.
func (src source) numbered(place int) *pg.Node {
	for _, n := range src.query.TargetList {
		value := n.GetResTarget().Val
		columns, known := src.starred(value)
		switch {
		case !known && place == 1:
			return value
		case !known:
			place--
		case place <= len(columns):
			return columns[place-1].reference()
		default:
			place -= len(columns)
		}
	}
	return nil
}

// spellOutJoins takes the stars that spellOut has left over the table, if each of their columns has a name that means only it.
func (src source) spellOutJoins() {
	all, _ := src.columnsOf(src.query.FromClause...)
	unclear := func(c column) bool {
		same := slices.DeleteFunc(slices.Clone(all), func(other column) bool { return other.name != c.name || !c.merged && other.of != c.of })
		return len(same) != 1 || c.reference() == nil || slices.Contains(src.Hiding, cmp.Or(c.of, c.name))
	}
	var results []*pg.Node
	for _, n := range src.query.TargetList {
		value := n.GetResTarget().Val
		columns, known := src.starred(value)
		if !known || !slices.ContainsFunc(columns, func(c column) bool { return c.of == src.alias }) || slices.ContainsFunc(columns, unclear) {
			results = append(results, n)
			continue
		}
		for _, c := range columns {
			results = append(results, syntax.Target("", c.reference()))
		}
	}
	src.query.TargetList = results
}
