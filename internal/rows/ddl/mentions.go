package ddl

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Dependencies are read from text. Deparsed SQL qualifies every name of the
// user's, so a dependency is never missed, and a false one costs only time.

const identifier = `("(?:[^"]|"")+"|[\pL_][\pL\pN_$]*)`

var (
	anyName       = regexp.MustCompile(identifier)
	qualifiedName = regexp.MustCompile(identifier + `\.` + identifier)
)

func unquote(name string) string { return schema.Unquote(name) }

func mentions(text string) (names []schema.Name) {
	for _, match := range qualifiedName.FindAllStringSubmatch(text, -1) {
		names = append(names, schema.Name{Schema: unquote(match[1]), Name: unquote(match[2])})
	}
	return names
}

// Realize points the types that deparsed SQL names at where they live.
func Realize(c *schema.Catalog, text string) string {
	return qualifiedName.ReplaceAllStringFunc(text, c.Respell)
}

// withoutBody drops a function's body where that is a string, in which PostgreSQL tracks no dependency.
func withoutBody(f *schema.Function) string {
	head, _, _ := strings.Cut(f.Definition, "\nAS $")
	return head
}

// links are the names that an object takes, and those of the objects that it needs.
type links struct{ takes, needs []schema.Name }

// Descriptions never change, and most are shared by many generations.
var linked = otter.Must(&otter.Options[object, links]{MaximumSize: 20_000})

func linksOf(o object) links {
	if l, ok := linked.GetIfPresent(o); ok {
		return l
	}
	l := links{takes: []schema.Name{o.Head().Name}, needs: mentions(define(o))}
	for _, p := range partsOf(o) {
		l.takes = append(l.takes, schema.Name{Schema: p.on.Schema, Name: p.name})
	}
	for _, statement := range trimmingsOf(o) {
		if strings.HasPrefix(statement, "CREATE RULE ") || unenforced.MatchString(statement) {
			l.needs = append(l.needs, mentions(statement)...)
		}
	}
	switch o := o.(type) {
	case *schema.Function:
		l.needs = mentions(withoutBody(o))
	case *schema.Table:
		l.needs = append(l.needs, o.Inherits...)
		for _, index := range unfinished(o) {
			l.takes = append(l.takes, schema.Name{Schema: o.Schema, Name: index})
		}
		for _, partition := range o.Partitions {
			l.takes = append(l.takes, partition.Name)
		}
		for _, column := range o.Columns {
			if column.Required.Name != "" {
				l.takes = append(l.takes, schema.Name{Schema: o.Schema, Name: column.Required.Name})
			}
			if column.Sequence != nil {
				l.needs = append(l.needs, *column.Sequence)
			}
		}
	}
	linked.Set(o, l)
	return l
}

// relevant returns the part of a catalog that a statement can read or change,
// so that its cost does not grow with the schema.
func relevant(c *schema.Catalog, s *statement) *schema.Catalog {
	words := wordsOf(s.sql + " " + s.temporary)
	all := objectsOf(c)
	chosen := map[object]bool{}
	reached := map[schema.Name]bool{} // by the statement itself, or by what it does to dependants
	reach := func(o object) {
		chosen[o] = true
		for _, name := range linksOf(o).takes {
			reached[name] = true
		}
	}
	for _, o := range all {
		takes := linksOf(o).takes
		if slices.ContainsFunc(takes, func(n schema.Name) bool { return words[n.Name] || s.dropsSchemas && words[n.Schema] }) {
			reach(o)
		} else if slices.ContainsFunc(takes, func(n schema.Name) bool { return couldBeGenerated(n.Name, words) }) {
			chosen[o] = true
		} else if f, ok := o.(*schema.Function); ok && f.Kind == kindImplicit {
			chosen[o] = true
		}
	}
	for round, grew := 0, s.reachesDependants; grew; round++ {
		grew = false
		var found []object
		for _, o := range all {
			_, isTable := o.(*schema.Table)
			if !reached[o.Head().Name] && (round == 0 || !isTable || s.cascades) &&
				slices.ContainsFunc(linksOf(o).needs, func(n schema.Name) bool { return reached[n] }) {
				found, grew = append(found, o), true
			}
		}
		for _, o := range found {
			reach(o)
		}
	}
	addNeeds(all, chosen)

	schemas := map[string]bool{"public": true}
	for o := range chosen {
		schemas[o.Head().Schema] = true
		if table, ok := o.(*schema.Table); ok {
			for _, p := range table.Partitions {
				schemas[p.Schema] = true
			}
		}
	}
	return &schema.Catalog{
		Schemas: slices.DeleteFunc(slices.Clone(c.Schemas), func(n *schema.Namespace) bool {
			return !schemas[n.Name] && !words[n.Name] && !slices.Contains(s.path, n.Name)
		}),
		Tables: among(c.Tables, chosen), Views: among(c.Views, chosen), Functions: among(c.Functions, chosen),
		Sequences: among(c.Sequences, chosen), Types: among(c.Types, chosen),
	}
}

// wordsOf returns whatever could be a name in a statement, in strings too.
func wordsOf(sql string) map[string]bool {
	const longestName = 63
	words := map[string]bool{}
	for _, text := range []string{sql, strings.ReplaceAll(sql, `"`, " ")} {
		for _, word := range anyName.FindAllString(text, -1) {
			for _, form := range []string{unquote(word), strings.ToLower(word)} {
				words[strings.ToValidUTF8(form[:min(len(form), longestName)], "")] = true
			}
		}
	}
	return words
}

// couldBeGenerated reports whether PostgreSQL might choose this name for an index, sequence or constraint of the statement.
func couldBeGenerated(name string, words map[string]bool) bool {
	const shortestCut = 25 // of a table's name, to make room for the rest
	if !generatedSuffix.MatchString(name) {
		return false
	}
	for word := range words {
		if strings.HasPrefix(name, word+"_") || len(word) > shortestCut && strings.HasPrefix(name, word[:shortestCut]) {
			return true
		}
	}
	return false
}

var generatedSuffix = regexp.MustCompile(`_(pkey|key|idx|excl|seq|check|fkey|not_null)\d*$`)

func addNeeds(all []object, chosen map[object]bool) {
	owners := map[schema.Name][]object{}
	var queue []object
	for _, o := range all {
		for _, name := range linksOf(o).takes {
			owners[name] = append(owners[name], o)
		}
		if chosen[o] {
			queue = append(queue, o)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		needs := linksOf(queue[0]).needs
		if f, ok := queue[0].(*schema.Function); ok && f.Language == "sql" { // the planner reads its body, to inline it
			words := wordsOf(f.Definition)
			needs = slices.Concat(needs, slices.DeleteFunc(slices.Collect(maps.Keys(owners)), func(n schema.Name) bool { return !words[n.Name] }))
		}
		for _, name := range needs {
			for _, needed := range owners[name] {
				if !chosen[needed] {
					chosen[needed], queue = true, append(queue, needed)
				}
			}
		}
	}
}

func among[T object](objects []T, chosen map[object]bool) []T {
	return slices.DeleteFunc(slices.Clone(objects), func(o T) bool { return !chosen[o] })
}
