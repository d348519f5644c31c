package shape

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/recheck"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// maxParams leaves room for the lineage below the protocol's limit.
const maxParams = 30000

// namesGenerated matches text that could name an object of Tine's. Such a statement is never sealed,
// so it cannot read other branches' versions even if the translation overlooks the name.
var namesGenerated = lazy.Compile(`(?i)` + views.Prefix + `|u&"`)

// mark tells the statement from others that the session has prepared.
func (p *planner) mark() string { return views.Mark(p.Text) }

// query plans a SELECT.
func (p *planner) query(statement *pg.Node) {
	s := statement.GetSelectStmt()
	if s.Larg != nil || s.IntoClause != nil || len(s.LockingClause) > 0 || MayFoldAway(s) {
		return
	}
	params := syntax.CountParams(statement)
	if params > maxParams {
		return
	}
	where, limit := &s.WhereClause, s.LimitCount
	if link := onlySubquery(s); link != nil && !p.Serializable {
		s = link.Subselect.GetSelectStmt()
		limit = s.LimitCount
		if limit == nil && link.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK {
			limit = syntax.Expression("1")
		}
	}
	for _, n := range s.WithClause.GetCtes() {
		p.CTEs = append(p.CTEs, n.GetCommonTableExpr())
	}
	s.WhereClause = p.withImplied(s.WhereClause)
	sources := p.Sources(s)
	p.CTEs = nil

	reads := map[*pg.Node]views.Read{}
	gate := views.Read{Params: params, Mark: p.mark()}
	var notes []*pg.Node
	var tables []*schema.Table
	for i, src := range sources {
		if src.Table == nil {
			continue
		}
		pinned := src.Pinned(sources, i)
		read := p.read(joins{query: s, sources: sources}, src, pinned, limit)
		read.Params = params
		reads[src.Item], notes, tables = read, append(notes, p.noteRead(src, pinned)), append(tables, src.Table)
	}
	if len(reads) == 0 {
		return
	}
	p.plan.Reads, p.plan.Params, p.plan.Short = reads, params, !p.Serializable && where == &s.WhereClause && isShort(s, sources, reads)
	p.plan.Gated, p.plan.LimitParam = p.plan.Short && keepsGate(s, tables), int(s.LimitCount.GetParamRef().GetNumber())
	p.plan.conditions = notes
	p.plan.gate(where, gate, tables...)
}

// read chooses the form of one table of the outermost query.
func (p *planner) read(j joins, src *analysis.Source, pinned map[string]*pg.Node, limit *pg.Node) views.Read {
	s := j.query
	way, advised := p.ways[src.Item.GetRangeVar()]
	var mains views.Read
	if advised {
		mains = way.read(p.Form.Layers)
	}
	read := views.Read{Key: src.Key(pinned)}
	if read.Key != nil && (mains.Walk == nil || src.Key(src.Pinned(j.sources, 0)) != nil) {
		src.Few, p.pinned = true, append(p.pinned, src.Item)
		return read
	}
	src.Few = src.Indexed(pinned)
	read = views.Read{Searches: p.searches(src, s.WhereClause)}
	read.Few = src.Few || len(read.Searches) > 0 || src.Indexed(src.Listed(j.sources))
	wantsAll := read.Few && limit == nil && p.extremes(s) == nil
	var order *views.Order
	if len(j.sources) == 1 && !src.Few {
		order = p.order(p.asOrdered(s), src)
	}
	if !src.Few {
		read.Appended = cmp.Or(mains.Appended, p.appended(src, j.sources))
	}
	read.Aside = p.chooseAside(j, src, pinned, order)
	read.Few, read.Several = read.Few || mains.Few || !advised && p.stopsEarly(s), mains.Several
	if a := read.Aside; wantsAll || len(read.Searches) > 0 || a != nil && (a.Order != nil || a.Equates) {
		p.pinned = append(p.pinned, src.Item)
	} else {
		read.Walk = mains.Walk
	}
	src.Few = src.Few || advised && !way.Whole && p.searchesRest(j, src) // so that the tables after it are read by their keys
	return read
}

// searchesRest reports whether main's plan searches each of the later tables of a query for the rows of others.
func (p *planner) searchesRest(j joins, src *analysis.Source) bool {
	return !slices.ContainsFunc(j.sources[slices.Index(j.sources, src)+1:], func(later *analysis.Source) bool {
		return !p.ways[later.Item.GetRangeVar()].Inner
	})
}

// onlySubquery returns the result of a query like SELECT EXISTS (...), which has nothing else, or nil.
func onlySubquery(s *pg.SelectStmt) *pg.SubLink {
	if len(s.TargetList) != 1 || !proto.Equal(s, syntax.SelectNode(&pg.SelectStmt{TargetList: s.TargetList}).GetSelectStmt()) {
		return nil
	}
	link := s.TargetList[0].GetResTarget().Val.GetSubLink()
	if inner := link.GetSubselect().GetSelectStmt(); inner == nil || link.Testexpr != nil || inner.Larg != nil || len(inner.LockingClause) > 0 || MayFoldAway(inner) {
		return nil
	}
	return link
}

func isShort(s *pg.SelectStmt, sources []*analysis.Source, reads map[*pg.Node]views.Read) bool {
	long := func(src *analysis.Source) bool {
		return reads[src.Item].Key == nil && !reads[src.Item].Few || reads[src.Item].Aside != nil
	}
	return s.WithClause == nil && !slices.ContainsFunc(sources, long) && !syntax.Contains(s, func(n *pg.Node) bool {
		return n.GetFuncCall() != nil || n.GetSubLink() != nil || n.GetSqlvalueFunction() != nil
	})
}

// keepsGate reports whether a short query has none of the rarer things by which PostgreSQL finds that it need not run it:
// a NULL, a test of a key for one, a condition of a join that names no column, HAVING, or a LIMIT that is worked out.
func keepsGate(s *pg.SelectStmt, tables []*schema.Table) bool {
	isColumn := func(n *pg.Node) bool { return n.GetColumnRef() != nil }
	isKey := func(n *pg.Node) bool {
		return isColumn(n) && slices.ContainsFunc(tables, func(t *schema.Table) bool {
			return slices.ContainsFunc(t.KeyColumns(), func(c *schema.Column) bool { return c.Name == syntax.Qualified(n.GetColumnRef().Fields).Name })
		})
	}
	has := func(n *pg.Node, is func(*pg.Node) bool) bool { return is(n) || syntax.Contains(n, is) }
	plainLimit := s.LimitCount == nil || s.LimitCount.GetAConst() != nil || s.LimitCount.GetParamRef() != nil
	return plainLimit && s.HavingClause == nil && !syntax.Contains(s, func(n *pg.Node) bool {
		return n.GetAConst().GetIsnull() || n.GetNullTest() != nil && has(n, isKey) ||
			slices.ContainsFunc(syntax.Conjuncts(n.GetJoinExpr().GetQuals()), func(term *pg.Node) bool { return !has(term, isColumn) })
	})
}

// MayFoldAway reports whether the planner might drop the gate with the rest of
// the query, as in the WHERE 1 = 0 that asks only for a table's columns.
func MayFoldAway(s *pg.SelectStmt) bool {
	if limit := s.LimitCount.GetAConst(); limit != nil && limit.GetIval().GetIval() == 0 {
		return true
	}
	return slices.ContainsFunc(syntax.Conjuncts(s.WhereClause), func(term *pg.Node) bool { return syntax.Constant(term) && !recheck.IsCheck(term) })
}

// write lets an UPDATE or DELETE of a few rows of one table find them as a query would.
func (p *planner) write(n *pg.Node) {
	if n.GetInsertStmt() != nil {
		p.insert(n)
		return
	}
	var r *pg.RangeVar
	var where **pg.Node
	var returning *[]*pg.Node
	if s := n.GetUpdateStmt(); s != nil && len(s.FromClause) == 0 && s.WithClause == nil {
		r, where, returning = s.Relation, &s.WhereClause, &s.ReturningList
	} else if s := n.GetDeleteStmt(); s != nil && len(s.UsingClause) == 0 && s.WithClause == nil {
		r, where, returning = s.Relation, &s.WhereClause, &s.ReturningList
	} else {
		return
	}
	query := &pg.SelectStmt{FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: r}}}, WhereClause: *where, TargetList: *returning}
	sources, read := p.Sources(query), views.Read{Params: syntax.CountParams(n), Mark: p.mark()}
	src := sources[0]
	if src.Table == nil || read.Params > maxParams || MayFoldAway(query) {
		return
	}
	read.Few = src.Indexed(src.Listed(sources))
	if !read.Few && (n.GetUpdateStmt() == nil || len(*returning) > 0) {
		return
	}
	*returning = analysis.ExpandStars(*returning, src.Alias, analysis.ColumnNames(src.Table), true)
	if namesMoreThanColumns(n, src.Alias) {
		return
	}
	if !read.Few {
		if !src.MayUseIndex(query) {
			read.Scan = views.Joined
		}
		p.plan.Write = &Write{Table: src.Table, Alias: src.Alias, Read: read}
		return
	}
	pinned := src.Pinned(sources, 0)
	read.Key = src.Key(pinned)
	if aside := p.chooseAside(joins{query: query, sources: sources}, src, pinned, nil); read.Key == nil && aside != nil && aside.Equates {
		read.Aside = aside
	}
	p.plan.Write, p.plan.Params = &Write{Table: src.Table, Alias: src.Alias, Read: read, Bare: r}, read.Params
	p.plan.conditions = []*pg.Node{p.noteRead(src, pinned)}
	p.plan.gate(where, read, src.Table)
}

// insert notes the target of a plain INSERT, which may have a direct form.
func (p *planner) insert(n *pg.Node) {
	s := n.GetInsertStmt()
	target := p.Sources(&pg.SelectStmt{FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: s.Relation}}}})[0]
	read := views.Read{Params: syntax.CountParams(n), Mark: p.mark()}
	if target.Table == nil || s.WithClause != nil || s.OnConflictClause != nil || read.Params > maxParams {
		return
	}
	s.ReturningList = analysis.ExpandStars(s.ReturningList, target.Alias, analysis.ColumnNames(target.Table), true)
	if !namesMoreThanColumns(n, target.Alias) {
		p.plan.Write = &Write{Table: target.Table, Alias: target.Alias, Read: read}
	}
}

// namesMoreThanColumns reports whether a write could reach the further columns of a bare writer or a direct form.
func namesMoreThanColumns(write *pg.Node, alias string) bool {
	return syntax.Contains(write, func(part *pg.Node) bool {
		names := append(syntax.NameParts(part.GetColumnRef().GetFields()), part.GetResTarget().GetName())
		return part.GetColumnRef() != nil && (syntax.IsStar(part) || slices.Contains([]string{alias, "old", "new"}, syntax.Qualified(part.GetColumnRef().Fields).Name)) ||
			slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "tine_") })
	})
}

// stopsEarly reports whether a query is likely to end after a few rows.
func (p *planner) stopsEarly(s *pg.SelectStmt) bool {
	return s.LimitCount != nil && len(s.GroupClause) == 0 && !slices.ContainsFunc(s.TargetList, p.Aggregates)
}
