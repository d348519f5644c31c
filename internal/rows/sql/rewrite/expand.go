package rewrite

// A view's copy is made once, and cannot know what a statement will ask of it. So where main's plan chooses the forms,
// a view is first written out as a subquery, and its tables become the statement's own.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/identity"
	"github.com/tinedb/tine/internal/rows/sql/place"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// mostExpanded bounds the views that one statement has written out.
const mostExpanded = 32

// expandViews takes a statement that is not yet prepared, and returns the names of those that it has replaced.
func (t *Translation) expandViews(statement *pg.Node) (replaced []*pg.RangeVar) {
	if len(t.Catalog.Views) == 0 || t.builder.Lookup.Role+t.builder.Lookup.Limited != "" || t.cursor != (cursorRoles{}) {
		return nil
	}
	locks := contains(statement, func(n *pg.Node) bool { return n.GetLockingClause() != nil })
	var level func(s *pg.SelectStmt, from []*pg.Node)
	level = func(s *pg.SelectStmt, from []*pg.Node) {
		if s.Larg != nil {
			level(s.Larg, s.Larg.FromClause)
			level(s.Rarg, s.Rarg.FromClause)
		}
		for _, item := range leaves(from...) {
			r := item.GetRangeVar()
			if r == nil || locks || len(replaced) == mostExpanded || mayBeCTE(r, statement) || analysis.UsesWholeRow(s, aliasOf(r)) {
				continue
			}
			view := t.Find(schema.Name{Schema: r.Schemaname, Name: r.Relname}).View
			if query := t.expansion(view); query != nil && r.Catalogname == "" && !namesSchema(statement, r) {
				syntax.Replace(item, query)
				alias := item.GetRangeSubselect().Alias
				alias.Colnames = slices.Concat(alias.Colnames, nameNodes(view.Columns[min(len(alias.Colnames), len(view.Columns)):]...))
				replaced = append(replaced, &pg.RangeVar{Schemaname: view.Schema, Relname: view.Name.Name, Inh: true})
			}
		}
	}
	inspect(statement, func(n *pg.Node) bool { // which then comes to the views inside those
		switch s := unwrap(n).(type) {
		case *pg.SelectStmt:
			level(s, s.FromClause)
		case *pg.UpdateStmt:
			level(&pg.SelectStmt{WhereClause: s.WhereClause, SortClause: slices.Concat(s.TargetList, s.ReturningList), FromClause: s.FromClause}, s.FromClause)
		case *pg.DeleteStmt:
			level(&pg.SelectStmt{WhereClause: s.WhereClause, SortClause: s.ReturningList, FromClause: s.UsingClause}, s.UsingClause)
		}
		return true
	})
	return replaced
}

// namesSchema reports whether a statement may name a relation's column with its schema too, or has another of the same name. A subquery allows neither.
func namesSchema(statement *pg.Node, r *pg.RangeVar) bool {
	return contains(statement, func(n *pg.Node) bool {
		parts, other := nameParts(n.GetColumnRef().GetFields()), n.GetRangeVar()
		return len(parts) > 2 && parts[len(parts)-2] == r.Relname ||
			other != nil && r.Alias == nil && other.Alias == nil && other.Relname == r.Relname && other.Schemaname != r.Schemaname && other.Schemaname != "" && r.Schemaname != ""
	})
}

// expansion returns the query of a view that means just the same in the statement's own text, or nil.
func (t *Translation) expansion(view *schema.View) (query *pg.Node) {
	if view == nil || view.Kind != "v" || len(view.Columns) == 0 || slices.ContainsFunc(view.Options, isBarrier) || namesByPath.MatchString(view.Definition) {
		return nil
	}
	ownersRights := t.Catalog.BoundOwner(&view.Object)+t.Catalog.LimitedOwner(&view.Object) != ""
	if ownersRights || len(t.Catalog.Bypasses(&view.Object))+len(t.Bypasses) > 0 {
		return nil
	}
	t.CheckView(view)
	query = t.ViewQuery(view)
	variables := slices.Concat(t.objects.Variables.All(), labelledVariables(&schema.Function{Result: "trigger"}, new(pg.CreateFunctionStmt)), []string{"sqlstate", "sqlerrm"})
	isVariable := func(name string) bool { return slices.Contains(variables, name) }
	differs := func(n *pg.Node) bool {
		captured := t.Routine && slices.ContainsFunc(nameParts(n.GetColumnRef().GetFields()), isVariable) // a relation may have the name of a label
		return captured || n.GetLockingClause() != nil || place.IsStorage(n)
	}
	if contains(query, differs) || len(identity.Spell(query, t.nested(nil).Scope, nil)) > 0 {
		return nil
	}
	return query
}

// spellOut makes a statement ready for main's plan, or for its advice.
func (t *Translation) spellOut(statement *pg.Node) {
	if t.outline == nil || !t.outline.spelled {
		for _, r := range t.expandViews(statement) {
			t.noteReadBehind(r)
			t.sought.noteReached(nil, t.Existing(r).View)
			t.uses.code, t.result.Retryable, t.Meter.NamedObjects = true, true, true
		}
	}
	t.Bind(statement)
	shape.Spell(statement, &t.Statement)
}

// askAboutViews gives a client's statement the Question that it would have with its views written out. It takes a spare copy.
func (t *Translation) askAboutViews(statement *pg.Node, plan *shape.Plan) {
	u := t.inside(t.Site, t.Path)
	u.Params = t.Params
	_ = attempt(func() { // it is only for advice
		if len(u.expandViews(statement)) > 0 {
			u.Bind(statement)
			plan.Question = shape.Choose(statement, u.shapeInput()).Question
		}
	})
}
