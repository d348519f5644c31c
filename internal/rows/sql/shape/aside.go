package shape

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// aside returns the conditions on a table that an index of the branch's own can answer, or nil. See views.SideIndex.
func (p *planner) aside(src *analysis.Source, where *pg.Node, pinned map[string]*pg.Node) *views.Aside {
	added, inherited := p.splitIndexes(src.Table)
	if len(added) == 0 || (&analysis.Source{Table: inherited}).Indexed(pinned) {
		return nil
	}
	for _, index := range added {
		side, ok := p.sideIndex(src.Table, index)
		if !ok {
			continue
		}
		var conditions []string
		leads := false
		for _, term := range syntax.Conjuncts(where) {
			serves := func(key schema.IndexKey) bool { return p.serves(src, key, term) }
			if !slices.Contains(src.Terms, term) || !slices.ContainsFunc(index.Keys, serves) {
				continue
			}
			for _, search := range p.search(src, term, index.Keys[0]) {
				conditions, leads = append(conditions, "("+search.Condition+")"), leads || serves(index.Keys[0])
			}
		}
		if leads {
			return &views.Aside{Index: side, Condition: strings.Join(conditions, " AND ")}
		}
	}
	return nil
}

// SideIndex returns what stands in for an index of a keyed table, if a branch has added it and it can have one.
func SideIndex(in Input, table *schema.Table, index schema.Index) (views.SideIndex, bool) {
	p := &planner{Input: in}
	added, _ := p.splitIndexes(table)
	if !slices.ContainsFunc(added, func(other schema.Index) bool { return other.Name == index.Name }) {
		return views.SideIndex{}, false
	}
	return p.sideIndex(table, index)
}

// splitIndexes returns the indexes of a table that main lacked at the cut, and the table with just the others.
func (p *planner) splitIndexes(table *schema.Table) (added []schema.Index, inherited *schema.Table) {
	if table.Private || strings.HasSuffix(table.KeyColumns()[0].Stored, "]") { // it can have no side index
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

// serves reports whether a term compares one key of an index with constants, and is harmless on any of its entries.
func (p *planner) serves(src *analysis.Source, key schema.IndexKey, term *pg.Node) bool {
	e := term.GetAExpr()
	if e == nil || syntax.Qualified(e.Name).Name == "<>" || p.Guards.Volatile(term) {
		return false
	}
	expression, bound := p.BindOver(src.Table, key.Expression)
	return p.Guards.Compares(term, expression, bound)
}

// sideIndex reports false for an index of a column that main lacks, or one that would run the user's code with Tine's rights.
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
		if c == nil || c.Extra {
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
	own := syntax.Parse("CREATE INDEX ON t (c)")
	own.GetIndexStmt().AccessMethod, own.GetIndexStmt().IndexParams = given.AccessMethod, given.IndexParams
	side.Using = strings.TrimPrefix(syntax.Deparse(own), "CREATE INDEX ON t")
	return side, ok && len(side.Columns) > 0
}
