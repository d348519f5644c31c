package analysis

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// The few rewrites that must know a query's columns find them here, before the
// query is translated. Each function reports false if it cannot tell.

// maxColumns is PostgreSQL's limit. Nested stars could otherwise double a list without end.
const maxColumns = 1664

// ItemColumns takes an item of FROM.
func (a *Statement) ItemColumns(item *pg.Node) (names []string, ok bool) {
	var alias *pg.Alias
	switch v := item.Node.(type) {
	case *pg.Node_RangeVar:
		alias = v.RangeVar.Alias
		switch relation := a.Resolve(v.RangeVar); {
		case relation.Table != nil:
			names, ok = ColumnNames(relation.Table), true
		case relation.View != nil:
			names, ok = slices.Clone(relation.View.Columns), true
		case relation.CTE != nil && relation.CTE.Ctequery.GetSelectStmt() != nil:
			names, ok = a.Among(a.CTEs[:slices.Index(a.CTEs, relation.CTE)]).ResultColumns(relation.CTE.Ctequery.GetSelectStmt())
			copy(names, syntax.NameParts(relation.CTE.Aliascolnames))
		}
	case *pg.Node_RangeSubselect:
		alias = v.RangeSubselect.Alias
		names, ok = a.ResultColumns(v.RangeSubselect.Subquery.GetSelectStmt())
	case *pg.Node_RangeFunction:
		alias = v.RangeFunction.Alias
		names, ok = a.functionColumns(v.RangeFunction)
	case *pg.Node_JoinExpr:
		alias = v.JoinExpr.Alias
		left, leftOK := a.ItemColumns(v.JoinExpr.Larg)
		right, rightOK := a.ItemColumns(v.JoinExpr.Rarg)
		common := syntax.NameParts(v.JoinExpr.UsingClause)
		if v.JoinExpr.IsNatural {
			common = slices.DeleteFunc(slices.Clone(left), func(name string) bool { return !slices.Contains(right, name) })
		}
		rest := slices.DeleteFunc(append(left, right...), func(name string) bool { return slices.Contains(common, name) })
		names, ok = append(common, rest...), leftOK && rightOK
	}
	copy(names, syntax.NameParts(alias.GetColnames()))
	return names, ok
}

// functionColumns knows those that the query lists, and those of a user's function that returns a table's rows.
func (a *Statement) functionColumns(f *pg.RangeFunction) (names []string, ok bool) {
	if len(f.Functions) > 1 || f.Ordinality {
		return nil, false
	}
	for _, n := range f.Coldeflist {
		names = append(names, n.GetColumnDef().Colname)
	}
	if own := a.OwnFunctions(syntax.Qualified(f.Functions[0].GetList().Items[0].GetFuncCall().GetFuncname())); len(own) == 1 && !strings.ContainsAny(own[0].Result, "([") {
		result := syntax.Qualified(syntax.NameNodes(syntax.Identifiers(strings.TrimPrefix(own[0].Result, "SETOF "))...))
		if table := a.Relations[result].Table; table != nil {
			names = ColumnNames(table)
		}
	}
	return names, names != nil
}

// ResultColumns takes a query.
func (a *Statement) ResultColumns(s *pg.SelectStmt) (names []string, ok bool) {
	for s.Larg != nil && s.WithClause == nil {
		s = s.Larg
	}
	if s.WithClause != nil || len(s.ValuesLists) > 0 {
		return nil, false
	}
	for _, n := range s.TargetList {
		value := n.GetResTarget().Val
		if !syntax.IsStar(value) {
			names = append(names, cmp.Or(n.GetResTarget().Name, syntax.ColumnName(value)))
			continue
		}
		if value.GetColumnRef() == nil {
			return nil, false
		}
		items := s.FromClause
		if relation := syntax.Qualified(value.GetColumnRef().Fields).Schema; relation != "" {
			items = slices.DeleteFunc(append(syntax.Leaves(items...), syntax.Joins(items...)...), func(item *pg.Node) bool { return syntax.NameOf(item) != relation })
		}
		for _, item := range items {
			columns, known := a.ItemColumns(item)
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

// ExpandStars spells out a relation's columns in a list of results. If it is alone, a bare star means them too.
func ExpandStars(targets []*pg.Node, alias string, names []string, alone bool) (expanded []*pg.Node) {
	for _, n := range targets {
		value := n.GetResTarget().Val
		if of := syntax.Qualified(value.GetColumnRef().GetFields()).Schema; value.GetColumnRef() == nil || !syntax.IsStar(value) || of != alias && (of != "" || !alone) {
			expanded = append(expanded, n)
			continue
		}
		for _, name := range names {
			expanded = append(expanded, syntax.Target("", syntax.Column(alias, name)))
		}
	}
	return expanded
}

// ColumnNames lists a table's.
func ColumnNames(table *schema.Table) []string {
	names := make([]string, len(table.Columns))
	for i, c := range table.Columns {
		names[i] = c.Name
	}
	return names
}
