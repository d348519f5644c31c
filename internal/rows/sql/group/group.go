// Package group lets a query that groups by a table's primary key name its other
// columns. A view has no key, so they are added to the grouping, which changes no group.
package group

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A source is a table of FROM, in one level of a query.
type source struct {
	*analysis.Statement
	query *pg.SelectStmt
	alias string
	names []string // of its columns

	joined bool // the alias is that of a join which hides the table, and has other columns too
}

// ByKey takes one level of a query, before it is translated.
func ByKey(in *analysis.Statement, s *pg.SelectStmt) {
	if len(s.GroupClause) == 0 {
		return
	}
	plainStars(in, s)
	if slices.ContainsFunc(s.GroupClause, hasNumber) {
		spellOut(in, s, func(*pg.Node) bool { return true })
	}
	for _, item := range syntax.Leaves(s.FromClause...) {
		if item.GetRangeVar() == nil {
			continue
		}
		table := in.Resolve(item.GetRangeVar()).Table
		if table == nil {
			continue
		}
		src := source{Statement: in, query: s, alias: syntax.NameOf(item)}
		src.names, _ = in.ItemColumns(item)
		if join := hidingJoin(s, item); join != nil && len(join.Colnames) == 0 {
			src.alias, src.joined = join.Aliasname, true
		}
		if !src.keyed(table) {
			continue
		}
		before := len(s.GroupClause)
		wrapped := src.widen(table)
		if table.Inherited && item.GetRangeVar().Inh && (wrapped || len(s.GroupClause) > before) { // where a key can occur twice
			panic(syntax.Unsupported("naming a column of an inheritance tree that is grouped only by its key"))
		}
	}
}

// hasNumber reports whether an item of GROUP BY names a result by its place.
func hasNumber(item *pg.Node) bool {
	return item.GetAConst() != nil || slices.ContainsFunc(slices.Concat(item.GetGroupingSet().GetContent(), item.GetRowExpr().GetArgs()), hasNumber)
}

// hidingJoin returns the outermost alias of a join that has the item, or nil.
func hidingJoin(s *pg.SelectStmt, item *pg.Node) (alias *pg.Alias) {
	size := 0
	for _, n := range syntax.Joins(s.FromClause...) {
		if leaves := syntax.Leaves(n); n.GetJoinExpr().Alias != nil && slices.Contains(leaves, item) && len(leaves) > size {
			alias, size = n.GetJoinExpr().Alias, len(leaves)
		}
	}
	return alias
}

// spellOut puts the columns of some items of FROM in place of the stars among the results, where that surely means the same.
func spellOut(in *analysis.Statement, s *pg.SelectStmt, wanted func(item *pg.Node) bool) {
	items := syntax.Leaves(s.FromClause...)
	plain := len(items) > 0 && !slices.ContainsFunc(items, func(item *pg.Node) bool { return syntax.NameOf(item) == "" }) &&
		!slices.ContainsFunc(syntax.Joins(s.FromClause...), func(n *pg.Node) bool {
			join := n.GetJoinExpr()
			return join.IsNatural || len(join.UsingClause) > 0 || join.Alias != nil
		})
	for i, item := range items {
		plain = plain && !slices.ContainsFunc(items[:i], func(other *pg.Node) bool { return syntax.NameOf(other) == syntax.NameOf(item) })
	}
	var results []*pg.Node
	for _, n := range s.TargetList {
		if value := n.GetResTarget().Val; !plain || !syntax.IsStar(value) || len(value.GetColumnRef().GetFields()) != 1 {
			results = append(results, n)
			continue
		}
		for _, item := range items {
			results = append(results, syntax.Target("", syntax.Expression(schema.Quote(syntax.NameOf(item))+".*")))
		}
	}
	for _, item := range items {
		names, known := in.ItemColumns(item)
		isTable := item.GetRangeVar() != nil && in.Resolve(item.GetRangeVar()).Table != nil
		if known && isTable && wanted(item) && hidingJoin(s, item) == nil {
			results = analysis.ExpandStars(results, syntax.NameOf(item), names, false)
		}
	}
	s.TargetList = results
}

// spellOutRows does the same for the table's star in ROW(t.*).
func (src source) spellOutRows() {
	s := src.query
	for _, part := range slices.Concat(s.TargetList, s.SortClause, []*pg.Node{s.HavingClause}) {
		syntax.Inspect(part, func(n *pg.Node) bool {
			if row := n.GetRowExpr(); row != nil {
				var results []*pg.Node
				for _, arg := range row.Args {
					results = append(results, syntax.Target("", arg))
				}
				row.Args = nil
				for _, result := range analysis.ExpandStars(results, src.alias, src.names, false) {
					row.Args = append(row.Args, result.GetResTarget().Val)
				}
			}
			return n.GetSubLink() == nil
		})
	}
}

func (src source) keyed(table *schema.Table) bool {
	grouped := src.grouped(src.query.GroupClause, false)
	return slices.ContainsFunc(table.Indexes, func(index schema.Index) bool {
		return index.Constraint == "p" && !index.Deferrable && !slices.ContainsFunc(index.Keys, func(key schema.IndexKey) bool {
			return !slices.Contains(grouped, src.names[slices.Index(analysis.ColumnNames(table), key.Column)])
		})
	})
}

// widen makes each use of the table's row valid, and reports whether it has put any in an aggregate.
func (src source) widen(table *schema.Table) (wrapped bool) {
	s := src.query
	equatable := !slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return !src.groupable(c.Stored) })
	if !equatable && !src.joined {
		spellOut(src.Statement, s, func(item *pg.Node) bool { return syntax.NameOf(item) == src.alias })
		src.spellOutRows()
	}
	if !equatable {
		src.spellOutJoins()
	}
	grouped := src.grouped(s.GroupClause, true) // a column of a grouping set is NULL in the other sets
	columns, rows := src.ungrouped()
	if src.joined {
		rows = nil
	}
	for i, name := range src.names {
		switch stored := table.Columns[i].Stored; {
		case len(columns[name]) == 0 || slices.Contains(grouped, name):
		case src.groupable(stored):
			s.GroupClause = append(s.GroupClause, syntax.Column(src.alias, name))
		default:
			for _, use := range columns[name] {
				if !syntax.IsStar(use) {
					src.replace(use, src.anyOf(stored))
				}
			}
			wrapped = true
		}
	}
	for _, use := range rows {
		if equatable {
			s.GroupClause = append(s.GroupClause, syntax.Clone(use))
		} else {
			src.replace(use, first)
		}
	}
	return wrapped || len(rows) > 0
}

// replace puts a use inside an expression. A result keeps its name.
func (src source) replace(use *pg.Node, expression string) {
	if src.inSets(use) { // it would no longer be NULL in the other sets
		panic(sqlstate.Hinted(syntax.Unsupported("repeating a grouping set's expression over a type with no equality"), "Group by the result's number."))
	}
	for _, n := range src.query.TargetList {
		if result := n.GetResTarget(); result.Name == "" && !syntax.IsStar(result.Val) && syntax.Contains(n, func(part *pg.Node) bool { return part == use }) {
			result.Name = syntax.ColumnName(result.Val)
		}
	}
	use.Node = syntax.Expression(expression, &pg.Node{Node: use.Node}).Node
}

// grouped returns the table's columns that are items of GROUP BY, or of every one of its grouping sets, or if asked of any.
func (src source) grouped(items []*pg.Node, inSets bool) (names []string) {
	for _, item := range items {
		item = src.meaning(item)
		switch {
		case item.GetRowExpr() != nil:
			names = append(names, src.grouped(item.GetRowExpr().Args, inSets)...)
		case item.GetGroupingSet() != nil && inSets:
			names = append(names, src.grouped(item.GetGroupingSet().Content, inSets)...)
		case item.GetGroupingSet().GetKind() == pg.GroupingSetKind_GROUPING_SET_SETS:
			sets := item.GetGroupingSet().Content
			names = append(names, slices.DeleteFunc(src.grouped(sets[:1], false), func(name string) bool {
				return slices.ContainsFunc(sets, func(set *pg.Node) bool { return !slices.Contains(src.grouped([]*pg.Node{set}, false), name) })
			})...)
		default:
			if name := syntax.Qualified(item.GetColumnRef().GetFields()); name.Name != "" && cmp.Or(name.Schema, src.alias) == src.alias {
				names = append(names, name.Name)
			}
		}
	}
	return names
}

// meaning returns the result that an item of GROUP BY stands for, by its number or its name, or else the item.
func (src source) meaning(item *pg.Node) *pg.Node {
	s := src.query
	if n := int(item.GetAConst().GetIval().GetIval()); n > 0 {
		return cmp.Or(src.numbered(n), item)
	}
	name := syntax.Qualified(item.GetColumnRef().GetFields())
	if name.Schema != "" || name.Name == "" || src.isInput(name.Name) {
		return item
	}
	if i := slices.IndexFunc(s.TargetList, func(n *pg.Node) bool { return n.GetResTarget().Name == name.Name }); i >= 0 {
		return s.TargetList[i].GetResTarget().Val
	}
	return item
}

// isInput reports whether some item of FROM is known to have a column of that name.
func (src source) isInput(name string) bool {
	return slices.ContainsFunc(syntax.Leaves(src.query.FromClause...), func(item *pg.Node) bool {
		names, _ := src.ItemColumns(item)
		return slices.Contains(names, name)
	})
}

// ungrouped returns what may refer to each column after grouping, and what refers to the whole row.
func (src source) ungrouped() (columns map[string][]*pg.Node, rows []*pg.Node) {
	s := src.query
	columns = map[string][]*pg.Node{}
	var visit func(part *pg.Node, nested bool)
	visit = func(part *pg.Node, nested bool) {
		lists := map[*pg.Node]bool{} // the places in which a star is its columns, and not a row
		syntax.Inspect(part, func(n *pg.Node) bool {
			if !nested && src.aggregates(n) {
				if call := n.GetFuncCall(); call.GetAggWithinGroup() {
					visit(pg.MakeListNode(call.Args), false)
				}
				return false
			}
			if link := n.GetSubLink(); link != nil && !nested { // whose aggregates are its own
				visit(link.Testexpr, false)
				visit(link.Subselect, true)
				return false
			}
			for _, listed := range append([]*pg.Node{n.GetResTarget().GetVal()}, n.GetRowExpr().GetArgs()...) {
				lists[listed] = true
			}
			if n.GetColumnRef() == nil {
				return !src.hiddenIn(n.GetSelectStmt()) && (n.GetResTarget() == nil || !src.groupsBy(s.GroupClause, n.GetResTarget().Val))
			}
			used := syntax.Qualified(n.GetColumnRef().Fields)
			from := src.Bound.Of(n).From
			switch {
			case nested && from != "" && from != src.alias:
			case used.Schema == "" && used.Name == src.alias && !src.isInput(src.alias), used.Schema == src.alias && used.Name == "" && !lists[n]:
				rows = append(rows, n)
			case cmp.Or(used.Schema, src.alias) != src.alias, nested && used == schema.Name{}:
			case used.Name != "":
				columns[used.Name] = append(columns[used.Name], n)
			default:
				for _, name := range src.names {
					columns[name] = append(columns[name], n)
				}
			}
			return true
		})
	}
	for _, part := range slices.Concat(s.TargetList, s.SortClause, s.DistinctClause, s.WindowClause, []*pg.Node{s.HavingClause}) {
		if key := cmp.Or(part.GetSortBy().GetNode(), part); !src.namesResult(key) {
			visit(part, false)
		}
	}
	return columns, rows
}

// hiddenIn reports whether a subquery, which may be nil, has an item of its own by the table's name.
func (src source) hiddenIn(query *pg.SelectStmt) bool {
	if query.GetLarg() != nil {
		return src.hiddenIn(query.Larg) || src.hiddenIn(query.Rarg)
	}
	return slices.ContainsFunc(syntax.Leaves(query.GetFromClause()...), func(item *pg.Node) bool { return syntax.NameOf(item) == src.alias })
}

// groupsBy reports whether an item of GROUP BY stands for a computed result, by its number or its name.
func (src source) groupsBy(items []*pg.Node, result *pg.Node) bool {
	return result.GetColumnRef() == nil && slices.ContainsFunc(items, func(item *pg.Node) bool {
		return src.meaning(item) == result || src.groupsBy(item.GetGroupingSet().GetContent(), result) || src.groupsBy(item.GetRowExpr().GetArgs(), result)
	})
}

// inSets reports whether a grouping set may be computed from what a use refers to.
func (src source) inSets(use *pg.Node) bool {
	last := func(n *pg.Node) string { return syntax.Qualified(n.GetColumnRef().GetFields()).Name }
	same := func(n *pg.Node) bool {
		return n.GetColumnRef() != nil && cmp.Or(last(n), src.alias) == cmp.Or(last(use), src.alias)
	}
	return slices.ContainsFunc(src.query.GroupClause, func(item *pg.Node) bool {
		return item.GetGroupingSet() != nil && syntax.Contains(item, func(n *pg.Node) bool { return syntax.Contains(src.meaning(n), same) })
	})
}

// aggregates reports whether n is an aggregate of the group's rows, and not a window function.
func (src source) aggregates(n *pg.Node) bool {
	if call := n.GetFuncCall(); call != nil {
		return call.Over == nil && src.Traits(syntax.Qualified(call.Funcname)).Aggregate
	}
	constructor := cmp.Or(n.GetJsonArrayAgg().GetConstructor(), n.GetJsonObjectAgg().GetConstructor())
	return constructor != nil && constructor.Over == nil
}

// namesResult reports whether a key of ORDER BY or DISTINCT ON is the name of a result, which it then means.
func (src source) namesResult(key *pg.Node) bool {
	name := syntax.Qualified(key.GetColumnRef().GetFields())
	return key != src.query.HavingClause && name.Schema == "" && name.Name != "" &&
		slices.ContainsFunc(src.query.TargetList, func(n *pg.Node) bool { return n.GetResTarget().Name == name.Name })
}

var (
	geometric       = []string{"point", "line", "lseg", "box", "path", "polygon", "circle"}
	withoutEquality = append([]string{"json", "xml", "jsonpath"}, geometric...)
)

const first = "(pg_catalog.array_agg($1))[1]"

// anyOf returns an aggregate that gives one of its values, which have no equality. A shape's text may be rounded.
func (src source) anyOf(stored string) string {
	if kind := src.typeOf(stored); slices.Contains(geometric, stored) || kind != nil && kind.Fields != nil {
		return first
	}
	return "pg_catalog.min($1::pg_catalog.text)::" + stored
}

func (src source) typeOf(stored string) *bind.Type {
	return src.Scope.Type(syntax.Expression("CAST(NULL AS " + stored + ")").GetTypeCast().GetTypeName()).Type
}

func (src source) groupable(stored string) bool { return !lacksEquality(src.typeOf(stored)) }

func lacksEquality(kind *bind.Type) bool {
	return kind != nil && (kind.Is(withoutEquality...) || lacksEquality(kind.Element) ||
		slices.ContainsFunc(kind.Fields, func(field bind.Column) bool { return lacksEquality(field.Type) }))
}
