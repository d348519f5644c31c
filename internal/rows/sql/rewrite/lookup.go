package rewrite

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/views"
)

// PostgreSQL finds a function's names as it runs: by its caller's search path, and among the session's temporary relations first.
// A copy is translated beforehand, so there is one for each views.Lookup.

// setPath makes a path the running one, until the result is called. One that finds the same as the session's counts as that.
func (t *Translation) setPath(path []string) (restore func()) {
	lookup := t.builder.Lookup
	deciding := func(path []string) []string {
		return slices.DeleteFunc(slices.Clone(path), func(name string) bool {
			return (name != "pg_temp" || lookup.Hiding == nil) && !slices.ContainsFunc(t.Catalog.Schemas, func(s *schema.Namespace) bool { return s.Name == name })
		})
	}
	lookup.Path = nil
	if !slices.Equal(deciding(path), deciding(t.space.path)) {
		lookup.Path = slices.DeleteFunc(append([]string{}, path...), control.Reserved)
	}
	return t.builder.Under(lookup)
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

var namesByPath = regexp.MustCompile(`(?i)reg(class|type|proc)|current_schema|_is_visible`)

var bareNames = regexp.MustCompile(`(\.)?("(?:[^"]|"")+"|[\pL_][\pL\d_$]*)`)

// readNames matches a word that stands where a query names a relation, and the dot that would make it a schema's.
var readNames = regexp.MustCompile(`(?i)\b(?:FROM|JOIN|TABLE)\s+("(?:[^"]|"")+"|[\pL_][\pL\d_$]*)(\s*\.)?`)

// buildsQuery matches a body that may use a name that is none of its words.
var buildsQuery = regexp.MustCompile(`(?i)\bEXECUTE\b`)

// findsOther reports whether a word of a function may name something that it would not under the space's own lookup.
func (t *Translation) findsOther(f *schema.Function) bool {
	body, ownPath := bodyOf(f)
	lookup, text := t.builder.Lookup, namingText(f)
	lacked := func(match []string) bool {
		word := append(identifiers(match[1]), "")[0]
		return match[2] == "" && t.home(lookup.Path, word) == "" && t.home(t.space.path, word) != ""
	}
	return lookup.Hiding != nil && buildsQuery.MatchString(text) || t.namesOther(f, lookup, t.space.path) || lookup.Path != nil && !ownPath &&
		(namesByPath.MatchString(body) || buildsQuery.MatchString(text) || slices.ContainsFunc(readNames.FindAllStringSubmatch(text, -1), lacked))
}

// home returns the first schema of a path that has something of a name, or "".
func (t *Translation) home(path []string, word string) string {
	for _, in := range path {
		name := schema.Name{Schema: in, Name: word}
		if _, found := t.Relations[name]; found || t.Routines[name] != nil || t.Types[name] != nil {
			return in
		}
	}
	return ""
}

// overloading returns all the schemas of a path that have functions of a name.
func (t *Translation) overloading(path []string, word string) (homes []string) {
	for _, in := range path {
		if t.Routines[schema.Name{Schema: in, Name: word}] != nil && !slices.Contains(homes, in) {
			homes = append(homes, in)
		}
	}
	return homes
}

const setsPath = "\n SET search_path TO "

func bodyOf(f *schema.Function) (body string, ownPath bool) {
	_, body, _ = strings.Cut(f.Definition, "\nAS ")
	return strings.ReplaceAll(body, "$function", " "), strings.Contains(f.Definition, setsPath) // its quote could be part of a name
}

// namesOther reports whether a word of a function names something under a lookup that it does not by a path.
func (t *Translation) namesOther(f *schema.Function, lookup views.Lookup, usual []string) bool {
	body, ownPath := bodyOf(f)
	return slices.ContainsFunc(bareNames.FindAllStringSubmatch(body, -1), func(match []string) bool {
		word := append(identifiers(match[2]), "")[0]
		found := t.home(lookup.Path, word)
		return match[1] == "" && (slices.Contains(lookup.Hiding, word) || !ownPath && found != "" &&
			(found != t.home(usual, word) || !slices.Equal(t.overloading(lookup.Path, word), t.overloading(usual, word))))
	})
}

// followsLookup reports whether a view may find other names as it runs, by a function or by the catalogs.
func (t *Translation) followsLookup(view *schema.View, seen map[*schema.View]bool) bool {
	seen[view] = true
	query := definition(view)
	return t.followsRole(view, query) || t.builder.Lookup.Path != nil && namesByPath.MatchString(view.Definition) || slices.ContainsFunc(reachedIn(t.Catalog, calledIn(query)), t.findsOther) ||
		contains(query, func(n *pg.Node) bool {
			below := t.Relations[schema.Name{Schema: n.GetRangeVar().GetSchemaname(), Name: n.GetRangeVar().GetRelname()}].View
			return below != nil && below.Kind == "v" && !seen[below] && t.followsLookup(below, seen)
		})
}
