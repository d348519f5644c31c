package syntax

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Constant reports whether e names no column or variable.
func Constant(e *pg.Node) bool {
	return !Contains(e, func(n *pg.Node) bool { return n.GetColumnRef() != nil || n.GetSubLink() != nil })
}

// Comparisons are the operators that a b-tree serves.
var Comparisons = []string{"=", "<", ">", "<=", ">="}

// SimpleValue reports whether e is a parameter or a literal, with at most a cast.
func SimpleValue(e *pg.Node) bool {
	if cast := e.GetTypeCast(); cast != nil {
		e = cast.Arg
	}
	return e.GetParamRef() != nil || e.GetAConst() != nil
}

// PlainTypes are those to which a literal and a parameter are cast alike.
var PlainTypes = []string{"text", "varchar", "uuid", "date", "time", "timestamp", "timestamptz", "json", "jsonb", "bytea", "numeric", "int4", "int8"}

// Renames reports whether a result column has this name and is something else.
func Renames(targets []*pg.Node, name string) bool {
	return slices.ContainsFunc(targets, func(n *pg.Node) bool {
		result := n.GetResTarget()
		value := Qualified(result.Val.GetColumnRef().GetFields()).Name
		return value != name && (result.Name == name || result.Name == "" && ColumnName(result.Val) == name)
	})
}

// CountParams returns the number of the last parameter that a statement names.
func CountParams(statement *pg.Node) (params int) {
	Inspect(statement, func(n *pg.Node) bool {
		params = max(params, int(n.GetParamRef().GetNumber()))
		return true
	})
	return params
}

// KeepName runs change, and gives the result the name that it had before.
func KeepName(result *pg.ResTarget, change func()) {
	before := ColumnName(result.Val)
	change()
	if result.Name == "" && ColumnName(result.Val) != before {
		result.Name = before
	}
}

// AddCTE appends a query to a WITH clause, which may be nil.
func AddCTE(w *pg.WithClause, name string, query *pg.Node) *pg.WithClause {
	cte := &pg.CommonTableExpr{Ctename: name, Ctequery: query, Ctematerialized: pg.CTEMaterialize_CTEMaterializeAlways}
	return &pg.WithClause{
		Recursive: w.GetRecursive(),
		Ctes:      append(slices.Clip(w.GetCtes()), &pg.Node{Node: &pg.Node_CommonTableExpr{CommonTableExpr: cte}}),
	}
}

// Results parses a list of result columns.
func Results(format string, args ...any) []*pg.Node {
	return Parse("SELECT " + fmt.Sprintf(format, args...)).GetSelectStmt().TargetList
}

// TargetNames returns the columns that a list assigns or inserts.
func TargetNames(targets []*pg.Node) []string {
	names := make([]string, len(targets))
	for i, n := range targets {
		names[i] = n.GetResTarget().Name
	}
	return names
}

// ReturningOf returns the place of a write's RETURNING list, or nil.
func ReturningOf(statement *pg.Node) *[]*pg.Node {
	switch s := Unwrap(statement).(type) {
	case *pg.InsertStmt:
		return &s.ReturningList
	case *pg.UpdateStmt:
		return &s.ReturningList
	case *pg.DeleteStmt:
		return &s.ReturningList
	case *pg.MergeStmt:
		return &s.ReturningList
	}
	return nil
}

// WithOf returns the place of a query's or a write's WITH clause, or nil.
func WithOf(statement *pg.Node) **pg.WithClause {
	switch s := Unwrap(statement).(type) {
	case *pg.SelectStmt:
		return &s.WithClause
	case *pg.InsertStmt:
		return &s.WithClause
	case *pg.UpdateStmt:
		return &s.WithClause
	case *pg.DeleteStmt:
		return &s.WithClause
	}
	return nil
}

// SequenceFunctions take a sequence first.
var SequenceFunctions = []string{"nextval", "currval", "setval", "pg_sequence_last_value", "pg_get_sequence_data", "pg_sequence_parameters"}

// Replace puts a query in place of a relation, under the same name.
func Replace(n *pg.Node, query *pg.Node) {
	r := n.GetRangeVar()
	n.Node = Subquery(query, &pg.Alias{Aliasname: AliasOf(r), Colnames: r.Alias.GetColnames()}).Node
}

// Default makes the keyword DEFAULT.
func Default() *pg.Node {
	return &pg.Node{Node: &pg.Node_SetToDefault{SetToDefault: &pg.SetToDefault{}}}
}
