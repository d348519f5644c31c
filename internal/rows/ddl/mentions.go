package ddl

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Dependencies are read from text. Deparsed SQL qualifies every name of the user's, so a dependency is never missed, and a false one
// costs only time. The text may hold comments, bodies and the literals of regclass, in which quotes need not pair up. So each name
// is read from where it stands, and nothing that comes before it can hide it.

const identifier = `("(?:[^"]|"")+"|[\pL_][\pL\pN_$]*)`

var (
	anyName     = lazy.Compile(identifier)
	bareName    = lazy.Compile(`[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*`)
	dollarQuote = lazy.Compile(`\$[\w[:^ascii:]]*?\$`)
)

const longestName = 63

func unquote(name string) string { return schema.Unquote(name) }

func inName(b byte) bool {
	return b >= utf8.RuneSelf || b == '_' || b == '$' || unicode.IsLetter(rune(b)) || unicode.IsDigit(rune(b))
}

// nameFrom reads the name that begins at text[i], or with a step of -1 the one that ends there.
func nameFrom(text string, i, step int) string {
	at := func(i int) byte {
		if i < 0 || i >= len(text) {
			return 0
		}
		return text[i]
	}
	var name []byte
	if at(i) == '"' {
		for i += step; at(i) != 0 && len(name) <= longestName && (at(i) != '"' || at(i+step) == '"'); i += step {
			name = append(name, at(i))
			if at(i) == '"' {
				i += step
			}
		}
	} else {
		for ; inName(at(i)); i += step {
			name = append(name, at(i))
		}
	}
	if step < 0 {
		slices.Reverse(name)
	}
	return string(name)
}

// mentions returns whatever could be a qualified name.
func mentions(text string) (names []schema.Name) {
	for i := range len(text) {
		if text[i] != '.' {
			continue
		}
		name := schema.Name{Schema: nameFrom(text, i-1, -1), Name: nameFrom(text, i+1, 1)}
		if name.Schema == "" || name.Name == "" || unicode.IsDigit(rune(text[i+1])) {
			continue
		}
		names = append(names, name)
		inside := name // of a body, if it touches the body's quotes
		if text[i-1] != '"' {
			inside.Schema = name.Schema[strings.LastIndex(name.Schema, "$")+1:]
		}
		if text[i+1] != '"' {
			inside.Name, _, _ = strings.Cut(name.Name, "$")
		}
		if inside != name {
			names = append(names, inside)
		}
	}
	return names
}

// withoutBody drops a function's body where that is a string, in which PostgreSQL tracks no dependency.
func withoutBody(f *schema.Function) string {
	head, _, _ := strings.Cut(f.Definition, "\nAS $")
	return head
}

// links are the names that an object takes, and those of the objects that it needs.
type links struct {
	takes, needs []schema.Name
	bareNeeds    []schema.Name // those that it has without its foreign keys, triggers and policies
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
	for _, t := range carried(o) {
		if t.isStatistics() {
			l.takes = append(l.takes, t.name)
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
	words := map[string]bool{}
	add := func(word string) {
		for _, form := range []string{word, strings.ToLower(word), strings.Map(lowerASCII, word), strings.ReplaceAll(word, "''", "'")} {
			words[strings.ToValidUTF8(form[:min(len(form), longestName)], "")] = true
		}
	}
	for _, text := range []string{sql, dollarQuote.ReplaceAllString(sql, " "), strings.ReplaceAll(sql, "$", " ")} {
		for _, word := range bareName.FindAllString(text, -1) {
			add(word)
		}
	}
	for i := range len(sql) {
		if sql[i] == '"' {
			add(nameFrom(sql, i, 1))
		}
	}
	delete(words, "")
	if hidesNames.MatchString(sql) {
		words[anything] = true
	}
	return words
}

// anything is among the words of code that can name what it does not spell out. No name is like it.
const anything = "\x00"

var hidesNames = lazy.Compile(`(?i)u&['"]|(\b|\$)(execute|\w+_to_xml\w*|ts_stat|ts_rewrite|crosstab\d?|connectby|xpath_table|dblink\w*)\b`)

func lowerASCII(r rune) rune {
	if r < utf8.RuneSelf {
		return unicode.ToLower(r)
	}
	return r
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
