package bind

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A level is what one place in a query can see of that query. Its methods take nil for the outside of the statement.
type level struct {
	outer   *level
	depth   int
	queries map[string]*withQuery
	items   []*item
}

func (l *level) level() int {
	if l == nil {
		return 0
	}
	return l.depth
}

// showing returns the level as it looks from a place that sees these items.
func (l *level) showing(items []*item) *level {
	return &level{outer: l.outer, depth: l.depth, queries: l.queries, items: items}
}

// An item is a relation, or a join of them.
type item struct {
	name, schema string
	row          Value    // its Fields are nil if the columns are not known
	aliases      []string // columns that it has even so
	scalar       bool     // its one column stands for its whole row
	system       bool     // it has system columns
	qualified    bool     // its columns can be named only through it
	table        *schema.Table
	sides        []*item // of a join
}

func renamed(columns []Column, names []*pg.Node) []Column {
	columns = slices.Clone(columns)
	for i, name := range syntax.NameParts(names)[:min(len(names), len(columns))] {
		columns[i].Name = name
	}
	return columns
}

func (it *item) as(alias *pg.Alias) *item {
	it.name = cmp.Or(alias.GetAliasname(), it.name)
	if len(alias.GetColnames()) > 0 {
		it.row.Fields, it.aliases = renamed(it.row.Fields, alias.Colnames), syntax.NameParts(alias.Colnames)
	}
	return it
}

var systemColumns = map[string]string{"ctid": "tid", "tableoid": "oid", "xmin": "xid", "xmax": "xid", "cmin": "cid", "cmax": "cid"}

func (b *binder) columnOf(it *item, name string) (Value, Field) {
	v, found := find(it.row.Fields, name)
	switch {
	case found, slices.Contains(it.aliases, name):
		return v, Present
	case it.system && systemColumns[name] != "":
		return b.core(systemColumns[name]), Present
	case it.row.Fields == nil:
		return Value{}, Doubtful
	}
	return Value{}, Absent
}

// owner returns the name of the relation that gives a join a column.
func (it *item) owner(name string) string {
	for _, side := range it.sides {
		if _, ok := find(side.row.Fields, name); ok {
			return side.owner(name)
		}
	}
	return it.name
}

// column binds a reference to a column, a whole row, a star or a variable.
func (b *binder) column(c *pg.ColumnRef, e *Expression, in *level) Value {
	parts := syntax.NameParts(c.Fields)
	name := parts[len(parts)-1]
	if slices.Contains(b.Hiding, parts[0]) {
		b.reach, e.Field = 0, []Field{Present}
		return Value{}
	}
	if len(parts) > 1 {
		return b.qualifiedColumn(parts, e, in)
	}
	if name == "" {
		return star(in)
	}
	doubt := false
	for l := in; l != nil; l = l.outer {
		unknownHere := false
		for _, it := range l.items {
			switch v, field := b.columnOf(it, name); {
			case it.qualified:
			case field == Present:
				b.reach, e.From = min(b.reach, l.depth), it.owner(name)
				e.Outer = !doubt && l.depth < in.depth
				return map[bool]Value{false: v}[doubt]
			case field == Doubtful:
				b.reach, unknownHere = min(b.reach, l.depth), true
			}
		}
		doubt = doubt || unknownHere
	}
	it := b.item(schema.Name{Name: name}, in)
	switch {
	case doubt:
		return Value{}
	case it == nil:
		e.Variable = b.Routine
		return Value{}
	case it.scalar:
		return it.row.Fields[0].Value
	}
	e.From = it.name
	return b.wholeRow(it, e)
}

func (b *binder) wholeRow(it *item, e *Expression) Value {
	e.Whole = true
	row := it.row
	if row.Type == nil && row.Fields != nil {
		row.Type = b.core("record").Type
	}
	return row
}

func star(in *level) Value {
	row := Value{Fields: []Column{}}
	if in == nil {
		return row
	}
	for _, it := range in.items {
		if it.qualified {
			continue
		}
		if it.row.Fields == nil || len(row.Fields) > maxColumns {
			return Value{}
		}
		row.Fields = append(row.Fields, it.row.Fields...)
	}
	return row
}

func (b *binder) item(name schema.Name, in *level) *item {
	for l := in; l != nil; l = l.outer {
		for _, it := range l.items {
			if it.name == name.Name && (name.Schema == "" || name.Schema == it.schema) {
				b.reach = min(b.reach, l.depth)
				return it
			}
		}
	}
	return nil
}

func (b *binder) qualifiedColumn(parts []string, e *Expression, in *level) Value {
	name := parts[len(parts)-1]
	it := b.item(syntax.Qualified(syntax.NameNodes(parts[:len(parts)-1]...)), in)
	e.Field = []Field{Doubtful}
	if it == nil {
		e.Variable = b.Routine
		return Value{}
	}
	e.From, e.Outer = it.name, !slices.Contains(in.items, it)
	if name == "" {
		return b.wholeRow(it, e)
	}
	var v Value
	v, e.Field[0] = b.columnOf(it, name)
	if e.Field[0] == Absent {
		e.Runs = union(e.Runs, Unknown)
	}
	return v
}

// from binds a FROM clause, and returns the level with its items.
func (b *binder) from(list []*pg.Node, in *level) *level {
	var items []*item
	for _, n := range list {
		items = append(items, b.fromItem(n, in, slices.Clip(items))...)
	}
	return in.showing(items)
}

// fromItem returns the items that a node makes visible. The last has all its columns. Only LATERAL sees the earlier ones.
func (b *binder) fromItem(n *pg.Node, in *level, earlier []*item) []*item {
	e := b.at(n)
	switch v := n.Node.(type) {
	case *pg.Node_RangeVar:
		for l := in; l != nil && v.RangeVar.Schemaname == ""; l = l.outer {
			if q := l.queries[v.RangeVar.Relname]; q != nil {
				it := &item{name: q.Ctename, row: Value{Fields: q.columns}, aliases: syntax.NameParts(q.Aliascolnames)}
				return []*item{it.as(v.RangeVar.Alias)}
			}
		}
		it := b.stored(v.RangeVar)
		e.Table = it.table
		return []*item{it}
	case *pg.Node_RangeSubselect:
		s := v.RangeSubselect
		if !s.Lateral {
			earlier = nil
		}
		it := &item{row: Value{Fields: b.query(s.Subquery, in.showing(earlier))}}
		return []*item{it.as(s.Alias)}
	case *pg.Node_RangeFunction:
		return []*item{b.functionItem(n, in.showing(earlier))}
	case *pg.Node_RangeTableSample:
		b.walkAll(in.showing(earlier), v.RangeTableSample.Args, []*pg.Node{v.RangeTableSample.Repeatable})
		return b.fromItem(v.RangeTableSample.Relation, in, earlier)
	case *pg.Node_JoinExpr:
		return b.join(v.JoinExpr, e, in, earlier)
	}
	inside := syntax.Unwrap(n) // XMLTABLE or JSON_TABLE
	syntax.EachChild(inside, func(child proto.Message) { b.walk(child, in.showing(earlier)) })
	it := &item{name: syntax.NameOf(n)}
	return []*item{it.as(cmp.Or(n.GetRangeTableFunc().GetAlias(), n.GetJsonTable().GetAlias()))}
}

func (b *binder) functionItem(n *pg.Node, in *level) *item {
	f := n.GetRangeFunction()
	it, known := &item{name: syntax.NameOf(n)}, true
	columns := []Column{}
	var headings []string
	var ends []int // in columns, of the functions that may return a composite type
	for _, pair := range f.Functions {
		call, listed := pair.GetList().Items[0], append(slices.Clip(f.Coldeflist), pair.GetList().Items[1].GetList().GetItems()...)
		switch v := b.expression(call, in); {
		case len(listed) > 0:
			columns = append(columns, b.defined(listed)...)
		case v.Fields != nil:
			columns = append(columns, v.Fields...)
			it.row.Type = v.Type
			if v.Type == nil || v.Type.Kind != "p" {
				ends = append(ends, len(columns))
			}
		case v.Type == nil || v.Type.Kind == "c" || v.Type.Kind == "p" || b.namesItsResult(call) && (len(b.at(call).Routines) > 1 || b.resultName(call) == ""):
			known = false
		default:
			name := syntax.ColumnName(call)
			if len(f.Functions) == 1 {
				name = it.name
			}
			columns, it.scalar = append(columns, Column{cmp.Or(b.resultName(call), name), v}), true
		}
		for known && len(headings) < len(columns) {
			headings = append(headings, columns[len(headings)].Name)
		}
	}
	b.at(n).Headings = headings
	if f.Ordinality {
		columns = append(columns, Column{"ordinality", b.core("int8")})
	}
	if f.Ordinality || len(f.Functions) > 1 {
		it.row.Type, it.scalar = nil, false
		if b.printed && known {
			padAliases(f.Alias, len(columns), ends)
		}
	}
	if known {
		it.row.Fields = columns
	}
	return it.as(f.Alias)
}

// resultName returns the name of a function's one OUT parameter, which names its column.
func (b *binder) resultName(call *pg.Node) string {
	if runs := b.at(call).Runs; len(runs) > 0 && len(runs[0].out) == 1 {
		return runs[0].out[0].Name
	}
	if routines := b.at(call).Routines; len(routines) == 1 {
		return ResultName(routines[0])
	}
	return ""
}

// ResultName returns the name of a routine's OUT parameter, if it has just one.
func ResultName(f *schema.Function) string {
	if !namedResult.MatchString(f.Arguments + " " + f.Result) {
		return ""
	}
	header := "CREATE FUNCTION f(" + f.Arguments + ")"
	if strings.HasPrefix(f.Result, "TABLE(") {
		header += " RETURNS " + f.Result
	}
	var names []string
	for _, n := range syntax.Parse(header).GetCreateFunctionStmt().Parameters {
		switch p := n.GetFunctionParameter(); p.Mode {
		case pg.FunctionParameterMode_FUNC_PARAM_OUT, pg.FunctionParameterMode_FUNC_PARAM_INOUT, pg.FunctionParameterMode_FUNC_PARAM_TABLE:
			names = append(names, p.Name)
		}
	}
	if len(names) != 1 {
		return ""
	}
	return names[0]
}

// namesItsResult reports whether a function of the catalog's may have such a parameter.
func (b *binder) namesItsResult(call *pg.Node) bool {
	return slices.ContainsFunc(b.at(call).Routines, func(f *schema.Function) bool { return namedResult.MatchString(f.Arguments + " " + f.Result) })
}

// join gives e what USING or NATURAL runs, to compare the columns and to merge them.
func (b *binder) join(j *pg.JoinExpr, e *Expression, in *level, earlier []*item) []*item {
	lefts := b.fromItem(j.Larg, in, earlier)
	rights := b.fromItem(j.Rarg, in, slices.Concat(earlier, lefts))
	left, right, inside := lefts[len(lefts)-1], rights[len(rights)-1], slices.Concat(lefts, rights)
	b.conditions(in.showing(inside), j.Quals)

	known, shared := left.row.Fields != nil && right.row.Fields != nil, syntax.NameParts(j.UsingClause)
	if j.IsNatural && !known {
		e.Runs = union(e.Runs, Unknown)
	}
	for _, c := range left.row.Fields {
		if _, both := find(right.row.Fields, c.Name); both && j.IsNatural {
			shared = append(shared, c.Name)
		}
	}
	merged := []Column{}
	for _, name := range shared {
		l, _ := find(left.row.Fields, name)
		r, _ := find(right.row.Fields, name)
		b.operator(e, schema.Name{Name: "="}, make([]*pg.Node, 2), []Value{l, r})
		e.Compared = append(e.Compared, l.Origin, r.Origin)
		e.Joined = append(e.Joined, [2]*Type{cmp.Or(l.Type, r.Type), cmp.Or(r.Type, l.Type)})
		v := b.common(l, r)
		v.Stores = max(l.Stores, r.Stores)
		if v.Type != l.Type || v.Type != r.Type || v.Type == nil {
			b.mix(make([]*pg.Node, 2), []Value{l, r})
		}
		v.Origin = map[pg.JoinType]Origin{pg.JoinType_JOIN_INNER: l.Origin, pg.JoinType_JOIN_LEFT: l.Origin, pg.JoinType_JOIN_RIGHT: r.Origin}[j.Jointype]
		e.Runs = union(e.Runs, slices.Concat(b.castsOf(l, v.Type), b.castsOf(r, v.Type))...)
		merged = append(merged, Column{name, v})
	}
	whole := &item{sides: []*item{left, right}}
	if known && len(left.row.Fields)+len(right.row.Fields) <= maxJoinColumns {
		rest := slices.DeleteFunc(slices.Concat(left.row.Fields, right.row.Fields), func(c Column) bool { return slices.Contains(shared, c.Name) })
		whole.row.Fields = append(slices.Clip(merged), rest...)
	}
	if j.Alias != nil {
		return []*item{whole.as(j.Alias)}
	}
	// A join that merges nothing shows the columns of its sides as they are, even if some are not known.
	if whole.row.Fields != nil || len(shared) > 0 || j.IsNatural {
		for _, it := range inside {
			it.qualified = true
		}
	} else {
		whole.qualified = true
	}
	if j.JoinUsingAlias != nil {
		inside = append(inside, &item{name: j.JoinUsingAlias.Aliasname, row: Value{Fields: merged}, qualified: true})
	}
	return append(inside, whole)
}

// maxJoinColumns is PostgreSQL's limit.
const maxJoinColumns = 32767
