package bind

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// maxColumns is PostgreSQL's limit. Nested stars could otherwise double a list without end.
const maxColumns = 1664

// query binds a SELECT or a write, and returns its results, or nil if those are not known.
func (b *binder) query(n *pg.Node, outer *level) []Column {
	b.at(n)
	var results []Column
	switch v := n.GetNode().(type) {
	case *pg.Node_SelectStmt:
		results = b.selection(v.SelectStmt, outer, nil)
		for _, item := range v.SelectStmt.TargetList {
			if value := item.GetResTarget().Val; b.at(value).Untyped {
				b.want(value, b.core("text").Type)
			}
		}
	case *pg.Node_InsertStmt:
		results = b.insert(v.InsertStmt, outer)
	case *pg.Node_UpdateStmt:
		s := v.UpdateStmt
		in, target := b.write(s.WithClause, s.Relation, s.FromClause, outer)
		b.conditions(in, s.WhereClause)
		b.assignments(s.TargetList, target, in)
		results = b.results(s.ReturningList, b.withVersions(in, target))
	case *pg.Node_DeleteStmt:
		s := v.DeleteStmt
		in, target := b.write(s.WithClause, s.Relation, s.UsingClause, outer)
		b.conditions(in, s.WhereClause)
		results = b.results(s.ReturningList, b.withVersions(in, target))
	case *pg.Node_MergeStmt:
		results = b.merge(v.MergeStmt, outer)
	default:
		return nil
	}
	results = slices.Clone(results)
	for i := range results {
		results[i].Value = b.settled(results[i].Value)
	}
	b.result.columns[syntax.Unwrap(n)] = results
	return results
}

// selection leaves untyped results as they are. If s is a recursive WITH query, self learns its columns from the first arm.
func (b *binder) selection(s *pg.SelectStmt, outer *level, self *withQuery) (results []Column) {
	before := b.reach
	b.reach = nowhere
	in := b.with(s.WithClause, outer)
	switch {
	case s.Larg != nil:
		left := b.selection(s.Larg, in, nil)
		self.define(b.combine(left, left))
		right := b.selection(s.Rarg, in, nil)
		results = b.combine(left, right)
		b.result.Blind = b.result.Blind || left == nil || right == nil
		for i, c := range results {
			if c.Type == nil && len(right) == len(left) {
				b.mix([]*pg.Node{resultAt(s.Larg, i), resultAt(s.Rarg, i)}, []Value{left[i].Value, right[i].Value})
			}
		}
	case len(s.ValuesLists) > 0:
		results = b.values(s.ValuesLists, in)
	default:
		in = b.from(s.FromClause, in)
		results = b.results(s.TargetList, in)
	}
	b.conditions(in, s.WhereClause, s.HavingClause)
	for _, n := range slices.Concat(s.SortClause, s.DistinctClause, s.GroupClause) {
		key := cmp.Or(n.GetSortBy().GetNode(), n)
		if parts := syntax.NameParts(key.GetColumnRef().GetFields()); len(parts) == 1 && slices.ContainsFunc(results, func(c Column) bool { return c.Name == parts[0] }) {
			b.at(key)
			continue
		}
		v := b.expression(key, in)
		if using := n.GetSortBy().GetUseOp(); len(using) > 0 {
			b.operator(b.at(n), syntax.Qualified(using), make([]*pg.Node, 2), []Value{v, v})
		}
	}
	b.walkAll(in, s.WindowClause)
	for _, n := range []*pg.Node{s.LimitCount, s.LimitOffset} {
		b.expression(n, in)
		b.want(n, b.core("int8").Type)
	}
	b.result.correlated[s], b.result.columns[s] = b.reach < in.depth, results
	b.reach = min(b.reach, before)
	return results
}

// resultAt returns the expression of one of a query's results, or nil if it has none that could be wrapped.
func resultAt(s *pg.SelectStmt, i int) *pg.Node {
	starred := slices.ContainsFunc(s.TargetList, func(n *pg.Node) bool { return syntax.IsStar(n.GetResTarget().Val) })
	if starred || i >= len(s.TargetList) || len(s.SortClause)+len(s.GroupClause)+len(s.DistinctClause) > 0 {
		return nil
	}
	return s.TargetList[i].GetResTarget().Val
}

// combine returns the results of a set operation.
func (b *binder) combine(left, right []Column) []Column {
	results := slices.Clone(left)
	for i := range results {
		results[i].Value = Value{}
		if len(right) == len(left) {
			results[i].Value = b.common(left[i].Value, right[i].Value)
			b.convertColumn(left[i].Value, cmp.Or(results[i].Type, right[i].Type))
			b.convertColumn(right[i].Value, cmp.Or(results[i].Type, left[i].Type))
		}
		results[i].Origin = Origin{}
	}
	return results
}

func (b *binder) convertColumn(from Value, to *Type) {
	if to != nil && from.Type != to && !from.Null {
		b.result.Unwritten = append(b.result.Unwritten, to)
	}
	if to.IsText() && from.Type != to {
		b.result.Printed = append(b.result.Printed, from.Type)
	}
	if to != nil && from.Type != nil {
		b.result.Implied = union(b.result.Implied, b.castsOf(from, to)...)
	}
}

func (b *binder) values(rows []*pg.Node, in *level) []Column {
	b.walkAll(in, rows)
	width := len(rows[0].GetList().GetItems())
	if slices.ContainsFunc(rows, func(row *pg.Node) bool {
		return len(row.GetList().GetItems()) != width || slices.ContainsFunc(row.GetList().GetItems(), syntax.IsStar)
	}) {
		return nil
	}
	results := make([]Column, width)
	for i := range results {
		cells := make([]*pg.Node, len(rows))
		for j, row := range rows {
			cells[j] = row.GetList().Items[i]
		}
		results[i] = Column{fmt.Sprint("column", i+1), b.unify(cells...)}
	}
	return results
}

// results binds a target list or RETURNING.
func (b *binder) results(list []*pg.Node, in *level) []Column {
	results, known := []Column{}, true
	for _, n := range list {
		target := n.GetResTarget()
		b.at(n)
		v := b.expression(target.Val, in)
		if target.Val.GetColumnRef() == nil {
			v.Origin = Origin{}
		}
		if !syntax.IsStar(target.Val) {
			results = append(results, Column{cmp.Or(target.Name, syntax.ColumnName(target.Val)), v})
			known = known && (target.Name != "" || !namedByStar(target.Val))
		} else {
			known = known && v.Fields != nil && len(results) <= maxColumns
			if known {
				results = append(results, v.Fields...)
			}
		}
	}
	if !known {
		return nil
	}
	return results
}

// namedByStar reports whether a result may take its name from a subquery's star.
func namedByStar(e *pg.Node) bool {
	return syntax.Contains(e, func(n *pg.Node) bool {
		s := n.GetSubLink().GetSubselect().GetSelectStmt()
		for s.GetLarg() != nil {
			s = s.Larg
		}
		return n.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK && len(s.TargetList) > 0 && syntax.IsStar(s.TargetList[0].GetResTarget().Val)
	})
}

// A withQuery is a name that WITH defines.
type withQuery struct {
	*pg.CommonTableExpr
	columns []Column
}

func (q *withQuery) define(columns []Column) {
	if q == nil || columns == nil {
		return
	}
	q.columns = renamed(columns, q.Aliascolnames)
	for _, name := range []string{q.SearchClause.GetSearchSeqColumn(), q.CycleClause.GetCycleMarkColumn(), q.CycleClause.GetCyclePathColumn()} {
		if name != "" {
			q.columns = append(q.columns, Column{Name: name})
		}
	}
}

// with starts the level of a query.
func (b *binder) with(w *pg.WithClause, outer *level) *level {
	in := &level{outer: outer, depth: outer.level() + 1, queries: map[string]*withQuery{}}
	queries := make([]*withQuery, len(w.GetCtes()))
	for i, n := range w.GetCtes() {
		queries[i] = &withQuery{CommonTableExpr: n.GetCommonTableExpr()}
		if w.Recursive {
			in.queries[queries[i].Ctename] = queries[i]
		}
	}
	for _, q := range queries {
		if s := q.Ctequery.GetSelectStmt(); w.Recursive && s.GetLarg() != nil {
			b.at(q.Ctequery)
			q.define(b.selection(s, in, q))
		} else {
			q.define(b.query(q.Ctequery, in))
		}
		b.walkAll(in, []*pg.Node{q.CycleClause.GetCycleMarkValue(), q.CycleClause.GetCycleMarkDefault()})
		in.queries[q.Ctename] = q
	}
	return in
}

// write starts the level of a statement that writes a relation.
func (b *binder) write(w *pg.WithClause, r *pg.RangeVar, from []*pg.Node, outer *level) (in *level, target *item) {
	target = b.stored(r)
	others := b.from(from, b.with(w, outer))
	return others.showing(append([]*item{target}, others.items...)), target
}

// withVersions adds the old and new of PostgreSQL 18's RETURNING, unless the statement has other uses for those names.
func (b *binder) withVersions(in *level, target *item) *level {
	items := slices.Clone(in.items)
	for _, name := range []string{"old", "new"} {
		if b.Version >= 180000 && !b.Routine && !slices.ContainsFunc(items, func(it *item) bool { return it.name == name }) {
			items = append(items, &item{name: name, row: target.row, system: target.system, qualified: true})
		}
	}
	return in.showing(items)
}

func (b *binder) assignments(list []*pg.Node, target *item, in *level) {
	for _, n := range list {
		set := n.GetResTarget()
		b.walkAll(in, set.Indirection)
		value := set.Val
		if multiple := value.GetMultiAssignRef(); multiple == nil {
			b.expression(value, in)
		} else {
			b.expression(multiple.Source, in)
			value = nil
			if row := multiple.Source.GetRowExpr().GetArgs(); len(row) == int(multiple.Ncolumns) {
				value = row[multiple.Colno-1]
			} else if results := multiple.Source.GetSubLink().GetSubselect().GetSelectStmt().GetTargetList(); len(results) == int(multiple.Ncolumns) {
				result := b.at(results[multiple.Colno-1].GetResTarget().Val)
				b.addCasts(result, b.castsOf(result.Value, target.column(set).Type))
			}
		}
		b.assign(value, target.column(set))
	}
}

// column returns the type that is assigned to a column or a part of one.
func (it *item) column(set *pg.ResTarget) Value {
	v, _ := find(it.row.Fields, set.Name)
	for i, step := range set.Indirection {
		if step.GetAIndices() != nil {
			v = subscripted(v, set.Indirection[i:])
		} else {
			v, _ = fieldOf(v, step.GetString_().GetSval())
		}
	}
	return v
}

// assign notes that a value, which has been bound, is stored.
func (b *binder) assign(n *pg.Node, to Value) {
	if n != nil && n.GetSetToDefault() == nil {
		b.at(n).Casts = nil
		b.coerce(n, to.Type)
	}
}

// inserted returns the types that an INSERT's values take, in order.
func (it *item) inserted(columns []*pg.Node) (types []Value) {
	for _, n := range columns {
		types = append(types, it.column(n.GetResTarget()))
	}
	if len(columns) == 0 {
		for _, c := range it.row.Fields {
			types = append(types, c.Value)
		}
	}
	return types
}

func (b *binder) assignRow(row []*pg.Node, types []Value) {
	for i, n := range row {
		value := cmp.Or(n.GetResTarget().GetVal(), n)
		if syntax.IsStar(value) {
			return
		}
		var to Value
		if i < len(types) {
			to = types[i]
		}
		b.assign(value, to)
	}
}

func (b *binder) insert(s *pg.InsertStmt, outer *level) []Column {
	in, target := b.write(s.WithClause, s.Relation, nil, outer)
	b.walkAll(in, s.Cols)
	if source := s.SelectStmt.GetSelectStmt(); source != nil {
		b.at(s.SelectStmt)
		results, types := b.selection(source, in.showing(nil), nil), target.inserted(s.Cols)
		if source.Larg != nil || slices.ContainsFunc(source.TargetList, func(n *pg.Node) bool { return syntax.IsStar(n.GetResTarget().Val) }) {
			results = append(slices.Clip(results), make([]Column, len(types))...)
			for i, to := range types {
				b.convertColumn(results[i].Value, to.Type)
			}
		}
		b.assignRow(source.TargetList, types)
		for _, row := range source.ValuesLists {
			b.assignRow(row.GetList().GetItems(), types)
		}
	}
	if conflict := s.OnConflictClause; conflict != nil {
		b.infers = true
		b.walkAll(in, conflict.Infer.GetIndexElems(), []*pg.Node{conflict.Infer.GetWhereClause()})
		b.infers = false
		both := in.showing([]*item{target, {name: "excluded", row: target.row}})
		b.assignments(conflict.TargetList, target, both)
		b.conditions(both, conflict.WhereClause)
	}
	return b.results(s.ReturningList, b.withVersions(in, target))
}

func (b *binder) merge(s *pg.MergeStmt, outer *level) []Column {
	in, target := b.write(s.WithClause, s.Relation, []*pg.Node{s.SourceRelation}, outer)
	b.conditions(in, s.JoinCondition)
	for _, n := range s.MergeWhenClauses {
		when, sees := n.GetMergeWhenClause(), in
		switch when.MatchKind {
		case pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
			sees = in.showing(in.items[:1])
		case pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET:
			sees = in.showing(in.items[1:])
		}
		b.conditions(sees, when.Condition)
		if when.CommandType == pg.CmdType_CMD_INSERT {
			b.walkAll(sees, when.TargetList, when.Values)
			b.assignRow(when.Values, target.inserted(when.TargetList))
		} else {
			b.assignments(when.TargetList, target, sees)
		}
	}
	return b.results(s.ReturningList, in.showing(append(slices.Clone(in.items[1:]), target))) // a star has the source first
}

// stored returns a relation that is no WITH query.
func (b *binder) stored(r *pg.RangeVar) *item {
	relation := b.Relation(schema.Name{Schema: r.GetSchemaname(), Name: r.GetRelname()})
	it := &item{name: syntax.AliasOf(r), row: b.rowOf(relation), system: relation.View == nil, table: relation.Table}
	it.row.Fields = originated(it.row.Fields, relation)
	if relation.Partition != nil {
		it.row.Partition = &relation.Name
	}
	if relation.Temp && b.TempColumns != nil {
		for _, c := range b.TempColumns(relation.Name.Name) {
			it.row.Fields = append(it.row.Fields, Column{c[0], b.Type(syntax.Expression("NULL::" + c[1]).GetTypeCast().TypeName)})
			if added := &it.row.Fields[len(it.row.Fields)-1]; !added.Own {
				added.Lost = AnyColumn
			}
		}
	}
	b.result.MeetsRows = b.result.MeetsRows || relation.Table != nil || relation.View != nil || relation.Temp
	if r.Alias == nil {
		it.schema = relation.Name.Schema
	}
	return it.as(r.Alias)
}
