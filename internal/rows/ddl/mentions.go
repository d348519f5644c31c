package ddl

import (
	"regexp"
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
	if !strings.Contains(text, ".") {
		return nil
	}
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
type links struct {
	takes, needs []schema.Name
	bareNeeds    []schema.Name // those that it has without its foreign keys and triggers
	digest       digest
}

// Descriptions never change, and most are shared by many generations.
var linked = otter.Must(&otter.Options[object, *links]{MaximumSize: 50_000})

func linksOf(o object) *links {
	if l, ok := linked.GetIfPresent(o); ok {
		return l
	}
	l := &links{takes: []schema.Name{o.Head().Name}, needs: mentions(define(o)), digest: digestOf(o)}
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
	l.bareNeeds = l.needs
	if without := bare(o); without != o {
		l.bareNeeds = mentions(define(without))
		for _, column := range without.(*schema.Table).Columns {
			if column.Sequence != nil {
				l.bareNeeds = append(l.bareNeeds, *column.Sequence)
			}
		}
	}
	linked.Set(o, l)
	return l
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

func among[T object](objects []T, chosen map[object]bool) []T {
	var kept []T
	for _, o := range objects {
		if chosen[o] {
			kept = append(kept, o)
		}
	}
	return kept
}
