package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/views"
)

// PostgreSQL finds a function's names as it runs: by its caller's search path, and among the session's temporary relations first.
// A copy is translated beforehand, so there is one for each views.Lookup. Should another be in force, the copy finds that out: see sought.go.

// setPath makes a path the running one, until the result is called. One that finds the same as the session's counts as that.
func (t *Translation) setPath(path []string) (restore func()) {
	lookup := t.builder.Lookup
	lookup.Path = nil
	if !slices.Equal(t.deciding(path), t.deciding(t.space.path)) {
		lookup.Path = slices.DeleteFunc(append([]string{}, path...), control.Reserved)
	}
	return t.builder.Under(lookup)
}

// deciding leaves out of a path what can make no difference.
func (t *Translation) deciding(path []string) []string {
	return slices.DeleteFunc(slices.Clone(path), func(name string) bool {
		return (name != "pg_temp" || t.builder.Lookup.Hiding == nil) && !slices.ContainsFunc(t.Catalog.Schemas, func(s *schema.Namespace) bool { return s.Name == name })
	})
}

// hiding returns those of some temporary relations that have the name of one of the branch's, or nil.
func (t *Translation) hiding(temporary []string) (names []string) {
	for _, name := range temporary {
		for _, in := range t.Catalog.Schemas {
			if _, found := t.Relations[schema.Name{Schema: in.Name, Name: name}]; found {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// buildsQuery matches a body that may use a name that is none of its words.
var buildsQuery = lazy.Compile(`(?i)\bEXECUTE\b`)

// followsLookup reports whether a view may find other names under the builder's lookup than under the space's own, by a function or
// by the catalogs. byPath is false below a function that sets its own path.
func (t *Translation) followsLookup(view *schema.View, byPath bool, seen map[visit]bool) bool {
	if view.Kind != "v" || seen[visit{view, byPath}] {
		return false
	}
	seen[visit{view, byPath}] = true
	query := definition(view)
	called := calledIn(query)
	return t.followsRole(view, query) || byPath && namesByPath.MatchString(view.Definition) ||
		slices.ContainsFunc(t.Catalog.Functions, func(f *schema.Function) bool {
			return slices.Contains(called, f.Name.Name) && t.findsOther(f, byPath, seen)
		}) || t.readsView(query, func(below *schema.View) bool { return t.followsLookup(below, byPath, seen) })
}

// readsView reports whether a view's query reads another view that passes a test.
func (t *Translation) readsView(query *pg.Node, test func(*schema.View) bool) bool {
	return contains(query, func(n *pg.Node) bool {
		below := t.Relations[schema.Name{Schema: n.GetRangeVar().GetSchemaname(), Name: n.GetRangeVar().GetRelname()}].View
		return below != nil && test(below)
	})
}

// namesByPath matches a view that may look up or print a name that is a value. Its one copy is not translated again for
// each reader, so the hooks cannot say.
var namesByPath = lazy.Compile(`(?i)reg(class|type|proc)|current_schema|_is_visible|\b(pg_get_\w+|format_type|pg_typeof|has_\w+_privilege)\(|` +
	`\binformation_schema\.|\bpg_(views|matviews|indexes|rules|policies)\b`)

// readsPath reports whether a view, or one below it, does that.
func (t *Translation) readsPath(view *schema.View, seen map[*schema.View]bool) bool {
	if view.Kind != "v" || seen[view] {
		return false
	}
	seen[view] = true
	return namesByPath.MatchString(view.Definition) || t.readsView(definition(view), func(below *schema.View) bool { return t.readsPath(below, seen) })
}

// A visit is a view or a function that followsLookup has come to.
type visit struct {
	object any
	byPath bool
}

// findsOther is followsLookup for a function.
func (t *Translation) findsOther(f *schema.Function, byPath bool, seen map[visit]bool) bool {
	if !analysis.Copyable(f) || seen[visit{f, byPath}] {
		return false
	}
	seen[visit{f, byPath}] = true
	lookup, s := t.builder.Lookup, t.soughtBy(f)
	byPath = byPath && !setsPath(f)
	same := func(usual, m meaning) bool {
		return usual.Name == m.Name && (slices.Equal(usual.Found, m.Found) || m.Spare && len(m.Found) == 0)
	}
	return lookup.Hiding != nil && buildsQuery.MatchString(bodyOf(f)) ||
		slices.ContainsFunc(s.names, func(n soughtName) bool { return n.kind < functionName && slices.Contains(lookup.Hiding, n.word) }) ||
		byPath && !slices.EqualFunc(t.meanings(s, t.space.path), t.meanings(s, lookup.Path), same) ||
		slices.ContainsFunc(s.calls, func(callee *schema.Function) bool { return t.findsOther(callee, byPath, seen) }) ||
		slices.ContainsFunc(s.reads, func(view *schema.View) bool { return t.followsLookup(view, byPath, seen) })
}

// soughtBy finds out what a function looks up, by a translation that is thrown away.
func (t *Translation) soughtBy(f *schema.Function) *sought {
	if known, ok := t.space.sought.Load(f); ok {
		return known.(*sought)
	}
	seeks := new(sought)
	if slices.Contains(t.seeking, f) { // it reads a view that calls it
		return seeks
	}
	trial := t.branch.detached(t.Context)
	trial.seeking = append(slices.Clip(t.seeking), f)
	t.Spend(len(f.Definition))
	if attempt(func() { trial.routine(f, f.Name, views.Transitions{}, seeks) }) == nil { // otherwise its real copy fails too
		t.space.sought.Store(f, seeks)
	}
	return seeks
}

func setsPath(f *schema.Function) bool {
	return strings.Contains(f.Definition, "\n SET search_path TO ")
}

func bodyOf(f *schema.Function) string {
	_, body, _ := strings.Cut(f.Definition, "\nAS ")
	return strings.ReplaceAll(body, "$function", " ") // its quote could be part of a name
}
