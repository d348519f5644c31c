package rewrite

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/views"
)

// No one way of reading a branch's rows suits every query. For the tables in
// the FROM clause of a client's SELECT, the rewriter looks at the conditions
// and picks a form. Everything else reads through the general views.

// maxParams leaves room for the lineage below the protocol's limit.
const maxParams = 30000

// namesGenerated matches text that could name an object of Tine's. Such a statement is never sealed,
// so it cannot read other branches' versions even if the translation overlooks the name.
var namesGenerated = regexp.MustCompile(`(?i)` + views.Prefix + `|u&"`)

// mark tells the statement from others that the session has prepared.
func (t *Translation) mark() string { return views.Mark(t.text) }

// shape chooses how each table of a query is read, before the query is translated.
// It returns what finishes the query afterwards, or nil.
func (t *Translation) shape(statement *pg.Node) (finish func()) {
	if namesGenerated.MatchString(t.text) {
		return nil
	}
	s := statement.GetSelectStmt()
	if s == nil {
		return t.shapeWrite(statement)
	}
	if s.Larg != nil || s.IntoClause != nil || len(s.LockingClause) > 0 || mayFoldAway(s) {
		return nil
	}
	params := countParams(statement)
	if params > maxParams {
		return nil
	}
	if finish := t.shapeScans(s, params); finish != nil {
		return finish
	}
	for _, n := range s.WithClause.GetCtes() {
		t.ctes = append(t.ctes, n.GetCommonTableExpr())
	}
	s.WhereClause = t.withImplied(s.WhereClause)
	sources := t.sources(s)
	t.ctes = nil

	reads := map[*pg.Node]views.Read{}
	gate := views.Read{Params: params, Mark: t.mark(), MainOnly: t.mainOnly}
	var notes []*pg.Node
	var tables []*schema.Table
	for i, src := range sources {
		if src.table == nil {
			continue
		}
		pinned := src.pinned(sources, i)
		read := views.Read{Params: params, Key: src.key(pinned), MainOnly: t.mainOnly}
		src.few = read.Key != nil || src.indexed(pinned)
		if read.Key == nil {
			read.Searches = t.searches(src, s.WhereClause)
			read.Few = src.few || len(read.Searches) > 0 || src.indexed(src.listed(sources)) || t.stopsEarly(s)
			if len(sources) == 1 && !src.few {
				read.Order = t.order(s, src)
			}
		}
		reads[src.item], notes, tables = read, append(notes, t.noteRead(src, pinned)), append(tables, src.table)
	}
	if len(reads) == 0 {
		return nil
	}
	t.reads, t.result.Params, t.result.inline = reads, params, true
	t.result.Short = !t.serializable && isShort(s, sources, reads)
	return func() {
		s.WhereClause = and(s.WhereClause, and(notes...), expression(gate.Gate(tables...)))
	}
}

func isShort(s *pg.SelectStmt, sources []*source, reads map[*pg.Node]views.Read) bool {
	long := func(src *source) bool { return reads[src.item].Key == nil && !reads[src.item].Few }
	return s.WithClause == nil && !slices.ContainsFunc(sources, long) && !contains(s, func(n *pg.Node) bool {
		return n.GetFuncCall() != nil || n.GetSubLink() != nil || n.GetSqlvalueFunction() != nil
	})
}

// mayFoldAway reports whether the planner might drop the gate with the rest of
// the query, as in the WHERE 1 = 0 that asks only for a table's columns.
func mayFoldAway(s *pg.SelectStmt) bool {
	if limit := s.LimitCount.GetAConst(); limit != nil && limit.GetIval().GetIval() == 0 {
		return true
	}
	return slices.ContainsFunc(conjuncts(s.WhereClause), func(term *pg.Node) bool { return constant(term) && !isLaterCheck(term) })
}

func countParams(statement *pg.Node) (params int) {
	inspect(statement, func(n *pg.Node) bool {
		params = max(params, int(n.GetParamRef().GetNumber()))
		return true
	})
	return params
}

// shapeWrite lets an UPDATE or DELETE of a few rows of one table find them as
// a query would. It returns what finishes the statement once it is translated.
func (t *Translation) shapeWrite(n *pg.Node) (finish func()) {
	var r *pg.RangeVar
	var where **pg.Node
	var returning *[]*pg.Node
	if s := n.GetUpdateStmt(); s != nil && len(s.FromClause) == 0 && s.WithClause == nil {
		r, where, returning = s.Relation, &s.WhereClause, &s.ReturningList
	} else if s := n.GetDeleteStmt(); s != nil && len(s.UsingClause) == 0 && s.WithClause == nil {
		r, where, returning = s.Relation, &s.WhereClause, &s.ReturningList
	} else {
		return nil
	}
	query := &pg.SelectStmt{FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: r}}}, WhereClause: *where, TargetList: *returning}
	sources, read := t.sources(query), views.Read{Params: countParams(n), Mark: t.mark()}
	src := sources[0]
	if src.table == nil || read.Params > maxParams || mayFoldAway(query) {
		return nil
	}
	if read.Few = src.indexed(src.listed(sources)); !read.Few && (n.GetUpdateStmt() == nil || len(*returning) > 0) {
		return nil
	}
	expanded := expandStars(*returning, src.alias, columnNames(src.table), true)
	// The writer will have columns that the statement must not be able to name.
	*returning = expanded
	if contains(n, func(part *pg.Node) bool {
		names := append(nameParts(part.GetColumnRef().GetFields()), part.GetResTarget().GetName())
		return part.GetColumnRef() != nil && (isStar(part) || slices.Contains([]string{src.alias, "old", "new"}, qualified(part.GetColumnRef().Fields).Name)) ||
			slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "tine_") })
	}) {
		return nil
	}
	if !read.Few {
		if !src.mayUseIndex(query) {
			read.Scan = views.Joined
		}
		return func() { t.direct(n.GetUpdateStmt(), src.table, read, src.alias) }
	}
	t.bare, t.result.Params, t.result.inline = r, read.Params, true
	pinned := src.pinned(sources, 0)
	read.Key = src.key(pinned)
	note := t.noteRead(src, pinned)
	return func() {
		t.direct(n.GetUpdateStmt(), src.table, read, src.alias)
		*where = and(*where, note, expression(t.builder.Visible(src.table, read, src.alias)), expression(read.Gate(src.table)))
	}
}

func (t *Translation) sources(s *pg.SelectStmt) (sources []*source) {
	// A condition can be moved to a table only along a chain of inner and left joins.
	simple := !slices.ContainsFunc(joins(s.FromClause...), func(n *pg.Node) bool {
		join := n.GetJoinExpr()
		return join.Rarg.GetJoinExpr() != nil || join.Alias != nil || join.IsNatural || len(join.UsingClause) > 0 ||
			join.Jointype != pg.JoinType_JOIN_INNER && join.Jointype != pg.JoinType_JOIN_LEFT
	})
	for _, item := range leaves(s.FromClause...) {
		src := &source{item: item, alias: nameOf(item), safe: t.guards.Safe}
		if r := item.GetRangeVar(); r != nil && len(r.Alias.GetColnames()) == 0 && !usesWholeRow(s, src.alias) {
			relation := t.Resolve(r)
			if table := relation.Table; table != nil && len(table.Key) > 0 && relation.Partition == nil && !table.Inherited && r.Inh {
				src.table = table
			}
		}
		if simple {
			src.terms = conjuncts(s.WhereClause)
			for _, n := range joins(s.FromClause...) {
				if join := n.GetJoinExpr(); join.Rarg == item && join.Jointype == pg.JoinType_JOIN_LEFT {
					src.terms = conjuncts(join.Quals)
				} else if join.Rarg == item {
					src.terms = append(src.terms, conjuncts(join.Quals)...)
				}
			}
		}
		sources = append(sources, src)
	}
	return sources
}

// stopsEarly reports whether a query is likely to end after a few rows.
func (t *Translation) stopsEarly(s *pg.SelectStmt) bool {
	return s.LimitCount != nil && len(s.GroupClause) == 0 && !slices.ContainsFunc(s.TargetList, t.aggregates)
}

// inline puts the chosen form in place of a table, and reports whether there is one.
func (t *Translation) inline(n *pg.Node, table *schema.Table) bool {
	read, ok := t.reads[n]
	if ok {
		replace(n, parse(t.builder.Inline(table, read)))
		n.GetRangeSubselect().Lateral = read.Key != nil
	}
	return ok
}
