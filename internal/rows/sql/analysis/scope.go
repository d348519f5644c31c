package analysis

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// An Item is a relation that a name in an untranslated statement may refer to.
type Item struct {
	Item    *pg.Node
	Name    string
	Written bool
	Level   int       // greater in inner queries
	Where   **pg.Node // of its query, if that has one
	CTEs    []*pg.CommonTableExpr
}

// writing is INSERT, UPDATE, DELETE or MERGE.
type writing interface {
	GetRelation() *pg.RangeVar
	GetReturningList() []*pg.Node
}

// Scoped is inspect, with the relations of all the enclosing queries, innermost last.
// That is more than PostgreSQL lets some places see.
func (a *Statement) Scoped(m proto.Message, scope []Item, visit func(*pg.Node, []Item) bool) {
	if n, ok := m.(*pg.Node); ok && (n == nil || !visit(n, scope)) {
		return
	}
	query, ok := m.(interface{ GetWithClause() *pg.WithClause })
	if _, node := m.(*pg.Node); !ok || node {
		syntax.EachChild(m, func(child proto.Message) { a.Scoped(child, scope, visit) })
		return
	}
	with, outer := query.GetWithClause(), a.CTEs
	defer func() { a.CTEs = outer }()
	for _, n := range with.GetCtes() {
		if with.Recursive {
			a.CTEs = append(slices.Clip(a.CTEs), n.GetCommonTableExpr())
		}
	}
	for _, n := range with.GetCtes() {
		a.Scoped(n, scope, visit)
		a.CTEs = append(slices.Clip(a.CTEs), n.GetCommonTableExpr())
	}
	own := a.RelationsOf(m)
	for i := range own {
		own[i].Level = len(scope)
	}
	scope = slices.Concat(scope, own)
	syntax.EachChild(m, func(child proto.Message) {
		if arm, ok := child.(*pg.SelectStmt); ok {
			child = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: arm}}
		}
		if child != with {
			a.Scoped(child, scope, visit)
		}
	})
}

// RelationsOf returns those that one query or write brings into scope.
func (a *Statement) RelationsOf(query proto.Message) (scope []Item) {
	var from []*pg.Node
	var where **pg.Node
	switch s := query.(type) {
	case *pg.SelectStmt:
		from, where = s.FromClause, &s.WhereClause
	case *pg.UpdateStmt:
		from, where = s.FromClause, &s.WhereClause
	case *pg.DeleteStmt:
		from, where = s.UsingClause, &s.WhereClause
	case *pg.MergeStmt:
		from = []*pg.Node{s.SourceRelation}
	}
	if write, ok := query.(writing); ok {
		item := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: write.GetRelation()}}
		scope = append(scope, Item{Item: item, Name: syntax.NameOf(item), Written: true, Where: where})
		if insert, ok := query.(*pg.InsertStmt); ok && insert.OnConflictClause != nil {
			scope = append(scope, Item{Item: item, Name: "excluded", Written: true})
		}
	}
	for _, item := range append(syntax.Leaves(from...), syntax.Joins(from...)...) {
		if name := syntax.NameOf(item); name != "" || item.GetJoinExpr() == nil {
			scope = append(scope, Item{Item: item, Name: name, Where: where, CTEs: a.CTEs})
		}
		if using := item.GetJoinExpr().GetJoinUsingAlias(); using != nil {
			scope = append(scope, Item{Item: &pg.Node{}, Name: using.Aliasname})
		}
	}
	return scope
}

// Named returns the relations that have a name.
func Named(scope []Item, name string) []Item {
	return slices.DeleteFunc(slices.Clone(scope), func(r Item) bool { return r.Name != name })
}

// HasColumn reports whether every one of the relations surely has a column, and whether surely none has.
func (a *Statement) HasColumn(relations []Item, name string) (all, none bool) {
	all, none = len(relations) > 0, true
	for _, r := range relations {
		columns, known := a.Among(r.CTEs).ItemColumns(r.Item)
		has := known && slices.Contains(columns, name)
		if aliased, ok := syntax.Unwrap(r.Item).(interface{ GetAlias() *pg.Alias }); ok && !has {
			has = slices.Contains(syntax.NameParts(aliased.GetAlias().GetColnames()), name)
		}
		all, none = all && has, none && known && !has
	}
	return all, none
}
