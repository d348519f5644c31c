package rewrite

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The few rewrites that must know a query's columns find them here, before the
// query is translated. Each function reports false if it cannot tell.

// maxColumns is PostgreSQL's limit. Nested stars could otherwise double a list without end.
const maxColumns = 1664

func (t *Translation) itemColumns(item *pg.Node) (names []string, ok bool) {
	var alias *pg.Alias
	switch v := item.Node.(type) {
	case *pg.Node_RangeVar:
		alias = v.RangeVar.Alias
		switch relation := t.Resolve(v.RangeVar); {
		case relation.Table != nil:
			names, ok = columnNames(relation.Table), true
		case relation.View != nil:
			names, ok = slices.Clone(relation.View.Columns), true
		case relation.CTE != nil && relation.CTE.Ctequery.GetSelectStmt() != nil:
			names, ok = t.among(t.ctes[:slices.Index(t.ctes, relation.CTE)]).resultColumns(relation.CTE.Ctequery.GetSelectStmt())
			copy(names, nameParts(relation.CTE.Aliascolnames))
		}
	case *pg.Node_RangeSubselect:
		alias = v.RangeSubselect.Alias
		names, ok = t.resultColumns(v.RangeSubselect.Subquery.GetSelectStmt())
	case *pg.Node_RangeFunction:
		alias = v.RangeFunction.Alias
		names, ok = t.functionColumns(v.RangeFunction)
	case *pg.Node_JoinExpr:
		alias = v.JoinExpr.Alias
		left, leftOK := t.itemColumns(v.JoinExpr.Larg)
		right, rightOK := t.itemColumns(v.JoinExpr.Rarg)
		common := nameParts(v.JoinExpr.UsingClause)
		if v.JoinExpr.IsNatural {
			common = slices.DeleteFunc(slices.Clone(left), func(name string) bool { return !slices.Contains(right, name) })
		}
		rest := slices.DeleteFunc(append(left, right...), func(name string) bool { return slices.Contains(common, name) })
		names, ok = append(common, rest...), leftOK && rightOK
	}
	copy(names, nameParts(alias.GetColnames()))
	return names, ok
}

// functionColumns knows those that the query lists, and those of a user's function that returns a table's rows.
func (t *Translation) functionColumns(f *pg.RangeFunction) (names []string, ok bool) {
	if len(f.Functions) > 1 || f.Ordinality {
		return nil, false
	}
	for _, n := range f.Coldeflist {
		names = append(names, n.GetColumnDef().Colname)
	}
	if own := t.functions(qualified(f.Functions[0].GetList().Items[0].GetFuncCall().GetFuncname())); len(own) == 1 && !strings.ContainsAny(own[0].Result, "([") {
		result := qualified(nameNodes(identifiers(strings.TrimPrefix(own[0].Result, "SETOF "))...))
		if table := t.space.names.Relations[result].Table; table != nil {
			names = columnNames(table)
		}
	}
	return names, names != nil
}

func (t *Translation) resultColumns(s *pg.SelectStmt) (names []string, ok bool) {
	for s.Larg != nil && s.WithClause == nil {
		s = s.Larg
	}
	if s.WithClause != nil || len(s.ValuesLists) > 0 {
		return nil, false
	}
	for _, n := range s.TargetList {
		value := n.GetResTarget().Val
		if !isStar(value) {
			names = append(names, cmp.Or(n.GetResTarget().Name, columnName(value)))
			continue
		}
		if value.GetColumnRef() == nil {
			return nil, false
		}
		items := s.FromClause
		if relation := qualified(value.GetColumnRef().Fields).Schema; relation != "" {
			items = slices.DeleteFunc(append(leaves(items...), joins(items...)...), func(item *pg.Node) bool { return nameOf(item) != relation })
		}
		for _, item := range items {
			columns, known := t.itemColumns(item)
			if !known || len(names)+len(columns) > maxColumns {
				return nil, false
			}
			names = append(names, columns...)
		}
		if len(items) == 0 {
			return nil, false
		}
	}
	return names, true
}

// expandStars spells out a relation's columns in a list of results. If it is alone, a bare star means them too.
func expandStars(targets []*pg.Node, alias string, names []string, alone bool) (expanded []*pg.Node) {
	for _, n := range targets {
		value := n.GetResTarget().Val
		if of := qualified(value.GetColumnRef().GetFields()).Schema; value.GetColumnRef() == nil || !isStar(value) || of != alias && (of != "" || !alone) {
			expanded = append(expanded, n)
			continue
		}
		for _, name := range names {
			expanded = append(expanded, target("", column(alias, name)))
		}
	}
	return expanded
}
