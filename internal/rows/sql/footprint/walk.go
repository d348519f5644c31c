package footprint

// A door can carry out a query that only looks rows up (see answers.Walk). This file picks those out.
// It allows, and denies nothing: a query has a Walk only if each of its parts has been put into it.

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// walking builds a Walk. Its methods report whether they could.
type walking struct {
	*needs
	answers.Walk
	tables []*answers.Table
}

// walkOf returns nil for any other query. It must see the tree before hidden results are added.
func (n *needs) walkOf() *answers.Walk {
	s, w := n.query, &walking{needs: n}
	if len(s.DistinctClause)+len(s.GroupClause)+len(s.WindowClause) > 0 || s.HavingClause != nil || s.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		return nil
	}
	for _, src := range n.sources {
		w.tables = append(w.tables, answers.TableOf(n.Catalog.Generation, src.Table))
	}
	w.Steps = make([]answers.Step, len(w.tables))
	if w.addJoins() && w.addWhere(s.WhereClause) && w.addAnswer() &&
		w.addCount(s.LimitCount, &w.Limit) && w.addCount(s.LimitOffset, &w.Offset) && w.usesEveryParam() && w.chooseSearches() {
		for _, c := range w.Results {
			w.Senders = append(w.Senders, answers.SenderOf(w.tables[c.Step].Held[c.Column]))
		}
		return &w.Walk
	}
	return nil
}

func (w *walking) addJoins() bool {
	for _, n := range syntax.Joins(w.query.FromClause...) {
		join := n.GetJoinExpr()
		step := slices.IndexFunc(w.sources, func(src *analysis.Source) bool { return src.Item == join.Rarg })
		switch {
		case step < 0 || join.Alias != nil || join.IsNatural || len(join.UsingClause) > 0:
			return false
		case join.Jointype == pg.JoinType_JOIN_LEFT:
			tests, ok := w.tests(join.Quals)
			if !ok {
				return false
			}
			w.Steps[step].Outer, w.Steps[step].On = true, tests
		case join.Jointype != pg.JoinType_JOIN_INNER || !w.addWhere(join.Quals):
			return false
		}
	}
	return true
}

// addWhere gives each test to the first step that has all its cells.
func (w *walking) addWhere(condition *pg.Node) bool {
	tests, ok := w.tests(condition)
	for _, test := range tests {
		step := &w.Steps[max(test.Left.Step, test.Right.Step)]
		step.Where = append(step.Where, test)
	}
	return ok
}

func (w *walking) tests(condition *pg.Node) (tests []answers.Test, _ bool) {
	for _, term := range syntax.Conjuncts(condition) {
		test, ok := w.test(term)
		if !ok {
			return nil, false
		}
		tests = append(tests, test)
	}
	return tests, true
}

// outcomes has those for which an operator is true, and for which it is with its operands swapped.
var outcomes = map[string][2]answers.Outcome{
	"=":  {answers.Same, answers.Same},
	"<>": {answers.Less | answers.Greater, answers.Less | answers.Greater},
	"<":  {answers.Less, answers.Greater},
	">":  {answers.Greater, answers.Less},
	"<=": {answers.Less | answers.Same, answers.Greater | answers.Same},
	">=": {answers.Greater | answers.Same, answers.Less | answers.Same},
}

func (w *walking) test(term *pg.Node) (test answers.Test, ok bool) {
	if null := term.GetNullTest(); null != nil {
		test.Holds = map[pg.NullTestType]answers.Outcome{pg.NullTestType_IS_NULL: answers.Null, pg.NullTestType_IS_NOT_NULL: answers.NotNull}[null.Nulltesttype]
		test.Left, _, ok = w.cell(null.Arg)
		return test, ok
	}
	e := term.GetAExpr()
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || len(e.Name) != 1 {
		return test, false
	}
	operator := syntax.Qualified(e.Name).Name
	left, right, holds := e.Lexpr, e.Rexpr, outcomes[operator]
	first, _, isCell := w.cell(left)
	if second, _, both := w.cell(right); !isCell || both && second.Step > first.Step { // the later step's cell goes on the left
		left, right, holds[0] = right, left, holds[1]
	}
	cell, c, ok := w.cell(left)
	if !ok || holds[0] == 0 {
		return test, false
	}
	test = answers.Test{Left: cell, Kind: answers.KindOf(c), Holds: holds[0]}
	if test.Kind == answers.Unwatched || test.Kind == answers.Text && operator != "=" && operator != "<>" {
		return test, false
	}
	if cell, other, isCell := w.cell(right); isCell {
		test.Right.Cell = cell
		return test, answers.KindOf(other) == test.Kind
	}
	test.Right.Given = w.addGiven(right, test.Kind, c.Stored)
	return test, test.Right.Given > 0
}

// cell finds the column that e surely names, if a door can hold it.
func (w *walking) cell(e *pg.Node) (answers.Cell, *schema.Column, bool) {
	for step, src := range w.sources {
		if c := src.ColumnOf(e, w.sources); c != nil {
			column := slices.Index(w.tables[step].Held, c)
			return answers.Cell{Step: step, Column: column}, c, column >= 0
		}
	}
	return answers.Cell{}, nil, false
}

var (
	integerSizes  = map[string]int{"smallint": 2, "int2": 2, "integer": 4, "int4": 4, "bigint": 8, "int8": 8}
	declaredSizes = map[uint32]int{pgtype.Int2OID: 2, pgtype.Int4OID: 4, pgtype.Int8OID: 8}
)

// addGiven returns the number of a parameter or literal, or zero. With no type of its own, it takes that of its place.
func (w *walking) addGiven(e *pg.Node, kind answers.Kind, place string) int {
	value, ok := w.given(e, kind)
	if !ok {
		return 0
	}
	given := answers.Given{Value: value, Kind: kind, Size: integerSizes[place]}
	cast := integerSizes[syntax.Qualified(e.GetTypeCast().GetTypeName().GetNames()).Name]
	if literal := e.GetAConst(); cast > 0 {
		given.Size = cast
	} else if literal != nil && literal.GetSval() == nil {
		given.Size = 8
	}
	given.Fits = given.Size
	if n := value.Param; n > 0 && n <= len(w.pass.Params) && w.pass.Params[n-1] != 0 {
		declared := declaredSizes[w.pass.Params[n-1]]
		given.Size, given.Fits = declared, min(declared, cmp.Or(cast, declared))
	}
	w.Givens = append(w.Givens, given)
	return len(w.Givens)
}

func (w *walking) addCount(e *pg.Node, to *int) bool {
	if e != nil {
		*to = w.addGiven(e, answers.Integer, "bigint")
	}
	return e == nil || *to > 0
}

// usesEveryParam makes sure that none goes unchecked.
func (w *walking) usesEveryParam() bool {
	for _, given := range w.Givens {
		w.Params = max(w.Params, given.Param)
	}
	for n := 1; n <= max(w.Params, len(w.pass.Params)); n++ {
		if !slices.ContainsFunc(w.Givens, func(given answers.Given) bool { return given.Param == n }) {
			return false
		}
	}
	return true
}

func (w *walking) addAnswer() bool {
	if results := w.query.TargetList; len(results) > 0 && results[0].GetResTarget().Val.GetFuncCall() != nil {
		return w.addTotals()
	}
	return w.addResults() && w.addOrder()
}

func (w *walking) addResults() bool {
	for _, result := range w.query.TargetList {
		value := result.GetResTarget().Val
		if !syntax.IsStar(value) {
			cell, _, ok := w.cell(value)
			if !ok {
				return false
			}
			w.Results = append(w.Results, cell)
			continue
		}
		parts := syntax.NameParts(value.GetColumnRef().GetFields())
		if len(parts) == 0 || len(parts) > 2 {
			return false
		}
		for step, src := range w.sources {
			if len(parts) == 1 || parts[0] == src.Alias {
				for i := range src.Table.Columns {
					w.Results = append(w.Results, answers.Cell{Step: step, Column: slices.Index(w.tables[step].Held, &src.Table.Columns[i])})
				}
			}
		}
	}
	return len(w.Results) > 0 && !slices.ContainsFunc(w.Results, func(c answers.Cell) bool { return c.Column < 0 })
}

func (w *walking) addOrder() bool {
	for _, item := range w.query.SortClause {
		by := item.GetSortBy()
		cell, c, ok := w.cell(by.Node)
		if !ok || len(by.UseOp) > 0 || syntax.Renames(w.query.TargetList, c.Name) {
			return false
		}
		sort := answers.Sort{Cell: cell, By: answers.OrderingOf(c), Descending: by.SortbyDir == pg.SortByDir_SORTBY_DESC}
		sort.NullsFirst = by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || sort.Descending && by.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST
		sort.Collated = sort.By == nil && answers.KindOf(c) == answers.Text
		if sort.By == nil && !sort.Collated || (sort.Collated || answers.KindOf(c) == answers.Unwatched) && fault.Slow("orders") {
			return false
		}
		w.Order = append(w.Order, sort)
	}
	// Rows that the query leaves in any order come in that of their keys, and not of where the door had them.
	for step, table := range w.tables {
		for column := range min(len(table.Key), len(table.Held)) {
			w.Order = append(w.Order, answers.Sort{Cell: answers.Cell{Step: step, Column: column}, By: table.Kinds[column].Ordering})
		}
	}
	return true
}

// chooseSearches gives each step an index to search: the key's if it can, and a unique one before another.
func (w *walking) chooseSearches() bool {
	for i, table := range w.tables {
		step, best := &w.Steps[i], 0
		tests := step.Where
		if step.Outer {
			tests = step.On
		}
		for _, test := range tests {
			column := test.Left.Column
			if test.Left.Step != i || !slices.Contains(table.Searched, column) || test.Right.Given == 0 && test.Right.Step >= i || test.Holds >= answers.Null {
				continue
			}
			switch rank := selectivity(table, column); {
			case test.Holds == answers.Same && rank > best:
				step.Column, step.Equal, best = column, &test.Right, rank
			case column != 0 || test.Kind != answers.Integer:
			case test.Holds&answers.Less == 0:
				step.Low = &test.Right
			case test.Holds&answers.Greater == 0:
				step.High = &test.Right
			}
		}
		if step.Equal == nil && (i > 0 || !w.sweeps(step)) {
			return false
		}
	}
	return true
}

func selectivity(table *answers.Table, column int) int {
	name := table.Watched[column].Name
	switch {
	case column == 0 && len(table.Key) == 1:
		return 4
	case slices.ContainsFunc(table.Indexes, func(index schema.Index) bool {
		return index.Unique && len(index.Keys) == 1 && index.Keys[0].Column == name
	}):
		return 3
	case column == 0:
		return 2
	}
	return 1
}

// sweeps reports whether the first step has a range of its key with a start, and an end or a limit.
func (w *walking) sweeps(first *answers.Step) bool {
	w.Ordered = len(w.Order) > 0 && w.Order[0].Cell == answers.Cell{}
	start, end := first.Low, first.High
	if w.Ordered && w.Order[0].Descending {
		start, end = end, start
	}
	return start != nil && (end != nil || w.Ordered && w.Limit > 0)
}
