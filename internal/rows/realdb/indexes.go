package realdb

// pg_dump makes indexes in the order of their names, and PostgreSQL names the oldest that a row breaks.

import (
	"cmp"
	"slices"
	"strings"
)

// sectionStart precedes each heading in a script.
const sectionStart = "\n--\n-- Name: "

// orderIndexes has the end of a script make its indexes in the order of some headings, as far as no other object comes between them.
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
	movable := func(s string) bool {
		return (ranks[headingOf(s)] < 0 || strings.Contains(headingOf(s), "; Type: COMMENT; ")) && closesQuotes(s)
	}
	for start := 1; start < len(sections); start++ {
		if ranks[headingOf(sections[start])] == 0 {
			continue
		}
		end := start
		for end < len(sections) && movable(sections[end]) {
			end++
		}
		slices.SortStableFunc(sections[start:end], func(a, b string) int { return cmp.Compare(ranks[headingOf(a)], ranks[headingOf(b)]) })
		start = end
	}
	return strings.Join(sections, sectionStart)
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
