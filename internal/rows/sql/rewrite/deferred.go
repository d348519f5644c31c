package rewrite

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// A deferred trigger is translated with the write, and fires under whatever search path is then in force.
// Nothing can be translated at a commit, so it is refused if that path would find other things.

// Misled implements views.Translator. Only a name that several schemas have counts: a path that lacks one finds nothing else.
func (x translator) Misled(function schema.Name) string {
	t := x.t
	mayUse := t.foundByPath(function)
	homes := map[string][]string{}
	note := func(name schema.Name) {
		if mayUse(name.Name) {
			homes[name.Name] = append(homes[name.Name], name.Schema)
		}
	}
	for name := range t.Relations {
		note(name)
	}
	for name := range t.Types {
		note(name)
	}
	for name := range t.Routines {
		note(name)
	}
	var conditions []string
	for word, all := range homes {
		all = slices.Compact(slices.Sorted(slices.Values(all)))
		first := t.home(t.RunningPath(), word)
		if len(all) == 1 || first == "" {
			continue
		}
		among := func(schemas []string) string {
			return fmt.Sprintf("tine_run.path_among(pg_catalog.current_setting('search_path'), %s, %s)", schema.Literal(t.User), textArray(schemas))
		}
		conditions = append(conditions, fmt.Sprintf("(%s)[1] OPERATOR(pg_catalog.<>) %s", among(all), schema.Literal(first)))
		if overloads := t.overloading(all, word); len(overloads) > 1 {
			conditions = append(conditions, among(overloads)+" OPERATOR(pg_catalog.<>) "+textArray(t.overloading(t.RunningPath(), word)))
		}
	}
	slices.Sort(conditions)
	return strings.Join(slices.Compact(conditions), " OR ")
}

// foundByPath tells which names a trigger function, and those that it calls, may look up by its caller's path.
func (t *Translation) foundByPath(function schema.Name) func(word string) bool {
	words, every := map[string]bool{}, false
	for _, f := range reachedIn(t.Catalog, []string{function.Name}) {
		_, ownPath := bodyOf(f)
		switch {
		case ownPath && f.Name == function && f.Result == "trigger":
			return func(string) bool { return false }
		case ownPath, f.Name != function && f.Result == "trigger":
			continue
		}
		body := namingText(f)
		every = every || buildsQuery.MatchString(body)
		for _, match := range bareNames.FindAllStringSubmatch(body, -1) {
			if match[1] == "" {
				words[append(identifiers(match[2]), "")[0]] = true
			}
		}
	}
	return func(word string) bool { return every || words[word] }
}

func textArray(texts []string) string {
	return "ARRAY[" + sqlfile.Join(texts, ", ", schema.Literal) + "]::pg_catalog.text[]"
}
