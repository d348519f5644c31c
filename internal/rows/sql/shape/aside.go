package shape

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// chooseAside returns the search by which an index of the branch's own serves a query or a write best, or nil. See views.SideIndex.
func (p *planner) chooseAside(j joins, src *analysis.Source, pinned map[string]*pg.Node, order *views.Order) *views.Aside {
	added, inherited := p.splitIndexes(src.Table)
	if mains := (&analysis.Source{Table: inherited}); len(added) == 0 || fault.Slow("aside") || mains.Indexed(pinned) || mains.Indexed(src.Listed(j.sources)) {
		return nil
	}
	found := p.aside(j, src)
	if order == nil || found != nil && found.Equates || len(src.Table.Key) > 1 || !src.ByPlainKey() {
		return found
	}
	for _, index := range added {
		if side, ok := p.sideIndex(src.Table, index); ok && side.First == order.Column && (!side.Sparse() || !order.NullsFirst) {
			found = p.conditions(j, src, index.Keys)
			found.Index, found.Partial, found.Order = side, index.Predicate != "", order
			break
		}
	}
	return found
}

// asidesBelow lets the subqueries of a statement that can take Form.Scans use such indexes too.
func (p *planner) asidesBelow(statement *pg.Node) {
	top, params, found := statement.GetSelectStmt(), syntax.CountParams(statement), false
	for _, u := range p.used {
		if _, planned := p.plan.Reads[u.item]; planned || u.query == top || len(u.table.Key) == 0 {
			continue
		} else if added, _ := p.splitIndexes(u.table); added == nil {
			continue
		}
		src, sources := p.sourceOf(u)
		if src.Table != u.table || slices.ContainsFunc(sources, func(other *analysis.Source) bool { return other.Table != p.Bound.Of(other.Item).Table }) {
			continue // a WITH query has the name of a table
		}
		var order *views.Order
		if len(sources) == 1 {
			order = p.order(p.asOrdered(u.query), src)
		}
		aside := p.chooseAside(joins{query: u.query, sources: sources}, src, src.Pinned(sources, 0), order)
		if aside == nil || aside.Order == nil && !aside.Equates {
			continue
		}
		if p.plan.Reads == nil {
			p.plan.Reads = map[*pg.Node]views.Read{}
		}
		p.plan.Reads[u.item], p.pinned, found = views.Read{Params: params, Aside: aside}, append(p.pinned, u.item), true
	}
	if found {
		p.plan.Params, p.plan.Short, p.plan.Gated = params, false, false
		p.plan.gate(&top.WhereClause, views.Read{Params: params, Mark: p.mark()}, tablesOf(p.used)...)
	}
}

// aside returns conditions that one of those indexes can answer, or nil. It prefers an equality.
func (p *planner) aside(j joins, src *analysis.Source) (best *views.Aside) {
	added, _ := p.splitIndexes(src.Table)
	for _, index := range added {
		side, ok := p.sideIndex(src.Table, index)
		if !ok {
			continue
		}
		if found := p.conditions(j, src, index.Keys); found.Leads && (best == nil || found.Equates && !best.Equates) {
			found.Index, found.Partial, best = side, index.Predicate != "", found
		}
	}
	return best
}

// conditions returns all that a query says of the keys of an index.
func (p *planner) conditions(j joins, src *analysis.Source, keys []schema.IndexKey) *views.Aside {
	found := &views.Aside{}
	for n, key := range keys {
		equates := false
		for _, term := range src.Terms {
			if !p.serves(src, key, term) {
				continue
			}
			condition, columns := p.onFields(src, term, "tine_u")
			if columns == nil {
				continue
			}
			found.Leads = found.Leads || n == 0
			if p.Guards.Safe(term) {
				found.Safe, equates = append(found.Safe, "("+condition+")"), equates || syntax.Qualified(term.GetAExpr().Name).Name == "="
			} else {
				found.Unsafe = append(found.Unsafe, "("+condition+")")
			}
		}
		if n > 0 {
			continue
		}
		found.Equates = equates
		if equates {
			continue
		}
		if join, ok := p.joined(j, src, src.Table.Column(key.Column)); ok {
			found.Joins, found.Leads, found.Equates = []views.Join{join}, true, true
		}
	}
	return found
}

func isArray(c *schema.Column) bool { return strings.HasSuffix(c.Stored, "]") }

// SideIndex returns what stands in for an index of a keyed table, if a branch has added it and it can have one.
func SideIndex(in Input, table *schema.Table, index schema.Index) (views.SideIndex, bool) {
	if !NeedsSideIndex(in, table, index) {
		return views.SideIndex{}, false
	}
	return (&planner{Input: in}).sideIndex(table, index)
}

// NeedsSideIndex reports whether a branch has added an index to a keyed table, and none of main's begins as that does.
func NeedsSideIndex(in Input, table *schema.Table, index schema.Index) bool {
	added, _ := (&planner{Input: in}).splitIndexes(table)
	return slices.ContainsFunc(added, func(other schema.Index) bool { return other.Name == index.Name })
}

// splitIndexes returns the indexes of a table that main lacked at the cut, and the table with just the others.
func (p *planner) splitIndexes(table *schema.Table) (added []schema.Index, inherited *schema.Table) {
	if table.Private || isArray(table.KeyColumns()[0]) || table.KeyColumns()[0].Extra { // it can have no side index
		return nil, table
	}
	original := p.OnMain(table)
	if original == nil || original == table {
		return nil, table
	}
	leader := func(t *schema.Table, index schema.Index) string {
		if c := t.Column(index.Keys[0].Column); c != nil {
			return index.Method + " " + c.Field
		}
		return index.Method + " " + index.Keys[0].Expression
	}
	rest := *table
	rest.Indexes = nil
	for _, index := range table.Indexes {
		if slices.ContainsFunc(original.Indexes, func(other schema.Index) bool { return leader(original, other) == leader(table, index) }) {
			rest.Indexes = append(rest.Indexes, index)
		} else {
			added = append(added, index)
		}
	}
	return added, &rest
}

var takeNulls = []pg.A_Expr_Kind{pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT, pg.A_Expr_Kind_AEXPR_NULLIF, pg.A_Expr_Kind_AEXPR_OP_ALL}

// serves reports whether a term compares one key of an index with constants, rejects a null, and is harmless on any of its entries.
func (p *planner) serves(src *analysis.Source, key schema.IndexKey, term *pg.Node) bool {
	e := term.GetAExpr()
	if e == nil || syntax.Qualified(e.Name).Name == "<>" || p.Guards.Volatile(term) || slices.Contains(takeNulls, e.Kind) {
		return false
	}
	expression, bound := p.BindOver(src.Table, key.Expression)
	return p.Guards.Compares(term, expression, bound)
}

// mostKeys is what PostgreSQL allows an index.
const mostKeys = 32

// sideIndex reports false for an index that would run the user's code with Tine's rights, as reading an added column of the user's type may.
func (p *planner) sideIndex(table *schema.Table, index schema.Index) (side views.SideIndex, ok bool) {
	for _, key := range index.Keys {
		expression, bound := p.BindOver(table, key.Expression)
		if policy.Functions(bound) != nil || slices.ContainsFunc(slices.Concat(bound.Named, bound.Implied), func(f *bind.Function) bool { return f.Users }) ||
			syntax.Contains(expression, func(n *pg.Node) bool {
				known := bound.Of(n)
				return len(known.Routines) > 0 || n.GetAIndirection() != nil || n.GetTypeCast() != nil && (known.Type == nil || known.Own || known.Type.Own)
			}) {
			return side, false
		}
	}
	definition := index.Definition
	if index.Constraint != "" {
		var keys []string
		for _, key := range index.Keys {
			keys = append(keys, "("+key.Expression+")")
		}
		definition = "CREATE INDEX ON t USING " + schema.Quote(index.Method) + " (" + strings.Join(keys, ", ") + ")"
	}
	given := syntax.Parse(definition).GetIndexStmt()
	ok = true
	field := func(name string) string {
		c := table.Column(name)
		if c == nil || c.Extra && (c.Was != nil || strings.Contains(c.Stored, ".")) {
			ok = false
			return name
		}
		if !slices.Contains(side.Columns, c) {
			side.Columns = append(side.Columns, c)
		}
		return c.Field
	}
	syntax.Inspect(pg.MakeListNode(given.IndexParams), func(n *pg.Node) bool {
		if element := n.GetIndexElem(); element.GetName() != "" {
			element.Name = field(element.Name)
		} else if reference := n.GetColumnRef(); reference != nil {
			reference.Fields = syntax.NameNodes(field(syntax.Qualified(reference.Fields).Name))
		}
		return true
	})
	own := syntax.Parse("CREATE INDEX ON t (tine_branch)")
	if index.Method == "btree" && len(index.Keys) < mostKeys {
		side.Layered, side.First = true, table.Column(index.Keys[0].Column)
		key := given.IndexParams[0].GetIndexElem()
		side.Common = len(index.Keys) == 1 && side.First != nil && !side.First.Extra && len(key.Collation)+len(key.Opclass) == 0 && !fault.Slow("inherited")
		given.IndexParams = append(own.GetIndexStmt().IndexParams, given.IndexParams...)
	}
	own.GetIndexStmt().AccessMethod, own.GetIndexStmt().IndexParams = given.AccessMethod, given.IndexParams
	side.Using = strings.TrimPrefix(syntax.Deparse(own), "CREATE INDEX ON t")
	return side, ok && len(side.Columns) > 0
}
