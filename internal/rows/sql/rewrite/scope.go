package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// inScope is a relation that a name in an untranslated statement may refer to.
type inScope struct {
	item    *pg.Node
	name    string
	written bool
	level   int       // greater in inner queries
	where   **pg.Node // of its query, if that has one
	ctes    []*pg.CommonTableExpr
}

// writing is INSERT, UPDATE, DELETE or MERGE.
type writing interface {
	GetRelation() *pg.RangeVar
	GetReturningList() []*pg.Node
}

// scoped is inspect, with the relations of all the enclosing queries, innermost last.
// That is more than PostgreSQL lets some places see.
func (t *Translation) scoped(m proto.Message, scope []inScope, visit func(*pg.Node, []inScope) bool) {
	if n, ok := m.(*pg.Node); ok && (n == nil || !visit(n, scope)) {
		return
	}
	query, ok := m.(interface{ GetWithClause() *pg.WithClause })
	if _, node := m.(*pg.Node); !ok || node {
		eachChild(m, func(child proto.Message) { t.scoped(child, scope, visit) })
		return
	}
	with, outer := query.GetWithClause(), t.ctes
	defer func() { t.ctes = outer }()
	for _, n := range with.GetCtes() {
		if with.Recursive {
			t.ctes = append(slices.Clip(t.ctes), n.GetCommonTableExpr())
		}
	}
	for _, n := range with.GetCtes() {
		t.scoped(n, scope, visit)
		t.ctes = append(slices.Clip(t.ctes), n.GetCommonTableExpr())
	}
	own := t.relationsOf(m)
	for i := range own {
		own[i].level = len(scope)
	}
	scope = slices.Concat(scope, own)
	eachChild(m, func(child proto.Message) {
		if arm, ok := child.(*pg.SelectStmt); ok {
			child = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: arm}}
		}
		if child != with {
			t.scoped(child, scope, visit)
		}
	})
}

func (t *Translation) relationsOf(query proto.Message) (scope []inScope) {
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
		scope = append(scope, inScope{item: item, name: nameOf(item), written: true, where: where})
		if insert, ok := query.(*pg.InsertStmt); ok && insert.OnConflictClause != nil {
			scope = append(scope, inScope{item: item, name: "excluded", written: true})
		}
	}
	for _, item := range append(leaves(from...), joins(from...)...) {
		if name := nameOf(item); name != "" || item.GetJoinExpr() == nil {
			scope = append(scope, inScope{item: item, name: name, where: where, ctes: t.ctes})
		}
		if using := item.GetJoinExpr().GetJoinUsingAlias(); using != nil {
			scope = append(scope, inScope{item: &pg.Node{}, name: using.Aliasname})
		}
	}
	return scope
}

// named returns the relations that have a name.
func named(scope []inScope, name string) []inScope {
	return slices.DeleteFunc(slices.Clone(scope), func(r inScope) bool { return r.name != name })
}

// hasColumn reports whether every one of the relations surely has a column, and whether surely none has.
func (t *Translation) hasColumn(relations []inScope, name string) (all, none bool) {
	all, none = len(relations) > 0, true
	for _, r := range relations {
		columns, known := t.among(r.ctes).itemColumns(r.item)
		has := known && slices.Contains(columns, name)
		if aliased, ok := unwrap(r.item).(interface{ GetAlias() *pg.Alias }); ok && !has {
			has = slices.Contains(nameParts(aliased.GetAlias().GetColnames()), name)
		}
		all, none = all && has, none && known && !has
	}
	return all, none
}

// among resolves names as t does, but with other WITH queries.
func (t *Translation) among(ctes []*pg.CommonTableExpr) *Translation {
	other := *t
	other.ctes = ctes
	return &other
}
