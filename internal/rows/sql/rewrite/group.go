package rewrite

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
)

// groupByKey lets a query that groups by a table's primary key name its other
// columns. A view has no key, so they are added to the grouping, which changes no group.
func (t *Translation) groupByKey(s *pg.SelectStmt) {
	if len(s.GroupClause) == 0 {
		return
	}
	for _, item := range leaves(s.FromClause...) {
		if item.GetRangeVar() == nil {
			continue
		}
		table, alias := t.Resolve(item.GetRangeVar()).Table, nameOf(item)
		if table == nil {
			continue
		}
		names, _ := t.ItemColumns(item)
		grouped := t.grouped(s, alias)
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
				s.GroupClause = append(s.GroupClause, column(alias, name))
			default:
				groupAsText(s, alias, names, name, table.Columns[i].Stored)
			}
		}
	}
}

// grouped returns the columns of a relation that are items of GROUP BY.
func (t *Translation) grouped(s *pg.SelectStmt, alias string) (names []string) {
	for _, item := range s.GroupClause {
		if n := int(item.GetAConst().GetIval().GetIval()); n > 0 && n <= len(s.TargetList) {
			item = s.TargetList[n-1].GetResTarget().Val
			if isStar(item) && n == 1 {
				if results, ok := t.ResultColumns(s); ok && len(results) > 0 {
					item = column(slices.DeleteFunc([]string{qualified(item.GetColumnRef().Fields).Schema, results[0]}, func(s string) bool { return s == "" })...)
				}
			}
		}
		items := []*pg.Node{item}
		if row := item.GetRowExpr(); row != nil {
			items = row.Args
		}
		for _, item := range items {
			if name := qualified(item.GetColumnRef().GetFields()); name.Name != "" && cmp.Or(name.Schema, alias) == alias {
				names = append(names, name.Name)
			}
		}
	}
	return names
}

// ungroupedUses returns what may refer to a column, after grouping.
func ungroupedUses(s *pg.SelectStmt, alias, name string) (uses []*pg.Node) {
	for _, part := range slices.Concat(s.TargetList, s.SortClause, s.DistinctClause, s.WindowClause, []*pg.Node{s.HavingClause}) {
		inspect(part, func(n *pg.Node) bool {
			if c := n.GetColumnRef(); c != nil {
				if used := qualified(c.Fields); cmp.Or(used.Schema, alias) == alias && cmp.Or(used.Name, name) == name {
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
	s.TargetList = analysis.ExpandStars(s.TargetList, alias, names, len(leaves(s.FromClause...)) == 1)
	for _, use := range ungroupedUses(s, alias, name) {
		if qualified(use.GetColumnRef().Fields).Schema == alias && !isStar(use) || len(use.GetColumnRef().Fields) == 1 && !isStar(use) {
			use.Node = expression("$1::text::"+stored, &pg.Node{Node: use.Node}).Node
		}
	}
	s.GroupClause = append(s.GroupClause, expression("$1::text", column(alias, name)))
}
