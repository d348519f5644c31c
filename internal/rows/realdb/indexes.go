package realdb

// pg_dump makes indexes in the order of their names, and PostgreSQL names the oldest that a row breaks.

import (
	"cmp"
	"slices"
	"strings"
)

// sectionStart precedes each heading in a script.
const sectionStart = "\n--\n-- Name: "

// orderIndexes has the end of a script make its indexes together, in the order of some headings. One that names an object from between them stays after that.
//
// A string may hold what looks like a heading. So a section moves only if its heading is an index's and comes once, and it closes all its quotes.
func orderIndexes(script string, headings []string) string {
	sections, times := strings.Split(script, sectionStart), map[string]int{}
	for _, s := range sections {
		times[headingOf(s)]++
	}
	ranks := map[string]int{} // any other section has 0
	for i, heading := range headings {
		if times[heading] == 1 {
			ranks[heading] = i - len(headings)
		}
	}
	first := slices.IndexFunc(sections, func(s string) bool { return ranks[headingOf(s)] < 0 })
	if first < 0 {
		return script
	}
	var indexes, rest, between []string
	for _, s := range sections[first:] {
		heading := headingOf(s)
		if ranks[heading] < 0 && closesQuotes(s) && !slices.ContainsFunc(between, func(name string) bool { return strings.Contains(s, name) }) {
			indexes = append(indexes, s)
			continue
		}
		rest = append(rest, s)
		if ranks[heading] == 0 && !strings.Contains(heading, "; Type: COMMENT; ") {
			between = append(between, spellings(heading)...)
		}
	}
	slices.SortStableFunc(indexes, func(a, b string) int { return cmp.Compare(ranks[headingOf(a)], ranks[headingOf(b)]) })
	return strings.Join(slices.Concat(sections[:first], indexes, rest), sectionStart)
}

// spellings returns how an index would name the object of a heading: after its schema, unless it is on the path.
func spellings(heading string) (all []string) {
	name := heading[:strings.IndexAny(heading+";", "(;")]
	for _, end := range []string{"(", " ", ")", ","} {
		all = append(all, "."+name+end, " "+name+end, "("+name+end)
	}
	return append(all, `"`+strings.ReplaceAll(name, `"`, `""`)+`"`)
}

func headingOf(section string) string {
	line, _, _ := strings.Cut(section, "\n")
	return strings.TrimSuffix(line, "; Owner: -")
}

func closesQuotes(section string) bool {
	_, body, _ := strings.Cut(section, "\n")
	var open rune
	for _, r := range body {
		if r == open {
			open = 0
		} else if open == 0 && (r == '\'' || r == '"') {
			open = r
		}
	}
	return open == 0
}
