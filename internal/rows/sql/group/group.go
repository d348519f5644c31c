// Package group lets a query that groups by a table's primary key name its other
// columns. A view has no key, so they are added to the grouping, which changes no group.
package group

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// ByKey takes one level of a query, before it is translated.
func ByKey(in *analysis.Statement, s *pg.SelectStmt) {
	if len(s.GroupClause) == 0 {
		return
	}
	for _, item := range syntax.Leaves(s.FromClause...) {
		if item.GetRangeVar() == nil {
			continue
		}
		table, alias := in.Resolve(item.GetRangeVar()).Table, syntax.NameOf(item)
		if table == nil {
			continue
		}
		names, _ := in.ItemColumns(item)
		grouped := grouped(in, s, alias)
		keyed := slices.ContainsFunc(table.Indexes, func(index schema.Index) bool {
			return index.Constraint == "p" && !index.Deferrable && !slices.ContainsFunc(index.Keys, func(key schema.IndexKey) bool {
				return !slices.Contains(grouped, names[slices.Index(analysis.ColumnNames(table), key.Column)])
			})
		})
		if !keyed {
			continue
		}
		for i, name := range names {
			switch uses := ungroupedUses(s, alias, name); {
			case len(uses) == 0 || slices.Contains(grouped, name):
			case groupable(table.Columns[i].Stored):
				s.GroupClause = append(s.GroupClause, syntax.Column(alias, name))
			default:
				groupAsText(s, alias, names, name, table.Columns[i].Stored)
			}
		}
	}
}

// grouped returns the columns of a relation that are items of GROUP BY.
func grouped(in *analysis.Statement, s *pg.SelectStmt, alias string) (names []string) {
	for _, item := range s.GroupClause {
		if n := int(item.GetAConst().GetIval().GetIval()); n > 0 && n <= len(s.TargetList) {
			item = s.TargetList[n-1].GetResTarget().Val
			if syntax.IsStar(item) && n == 1 {
				if results, ok := in.ResultColumns(s); ok && len(results) > 0 {
					item = syntax.Column(slices.DeleteFunc([]string{syntax.Qualified(item.GetColumnRef().Fields).Schema, results[0]}, func(s string) bool { return s == "" })...)
				}
			}
		}
		items := []*pg.Node{item}
		if row := item.GetRowExpr(); row != nil {
			items = row.Args
		}
		for _, item := range items {
			if name := syntax.Qualified(item.GetColumnRef().GetFields()); name.Name != "" && cmp.Or(name.Schema, alias) == alias {
				names = append(names, name.Name)
			}
		}
	}
	return names
}

// ungroupedUses returns what may refer to a column, after grouping.
func ungroupedUses(s *pg.SelectStmt, alias, name string) (uses []*pg.Node) {
	for _, part := range slices.Concat(s.TargetList, s.SortClause, s.DistinctClause, s.WindowClause, []*pg.Node{s.HavingClause}) {
		syntax.Inspect(part, func(n *pg.Node) bool {
			if c := n.GetColumnRef(); c != nil {
				if used := syntax.Qualified(c.Fields); cmp.Or(used.Schema, alias) == alias && cmp.Or(used.Name, name) == name {
					uses = append(uses, n)
				}
			}
			return true
		})
	}
	return uses
}

var withoutEquality = []string{"json", "xml", "point", "line", "lseg", "box", "path", "polygon", "circle", "jsonpath"}

func groupable(stored string) bool {
	return !slices.Contains(withoutEquality, strings.TrimRight(stored, "[]"))
}

// groupAsText groups by a column whose type has no equality, by way of its text.
func groupAsText(s *pg.SelectStmt, alias string, names []string, name, stored string) {
	s.TargetList = analysis.ExpandStars(s.TargetList, alias, names, len(syntax.Leaves(s.FromClause...)) == 1)
	for _, use := range ungroupedUses(s, alias, name) {
		if syntax.Qualified(use.GetColumnRef().Fields).Schema == alias && !syntax.IsStar(use) || len(use.GetColumnRef().Fields) == 1 && !syntax.IsStar(use) {
			use.Node = syntax.Expression("$1::text::"+stored, &pg.Node{Node: use.Node}).Node
		}
	}
	s.GroupClause = append(s.GroupClause, syntax.Expression("$1::text", syntax.Column(alias, name)))
}
