package combine

import (
	"strings"
	"unicode"
)

// Keeps reports whether a version has any of a change: a line that both have added, or removed, at the same place.
// Blank lines, braces and lines that the text had already are everywhere, so they count only if the change has no others.
func Keeps(before, after, version []byte) bool {
	old, now, other := split(before), split(after), split(version)
	had := map[string]bool{}
	for _, line := range old {
		had[line] = true
	}
	kept := map[bool]bool{} // by whether the line tells
	note := func(tells, likewise bool) { kept[tells] = kept[tells] || likewise }
	removed, undone := lost(old, other), lost(now, other)
	for _, e := range diff(old, now) {
		for i := e.Start; i < e.End; i++ {
			note(hasWord(old[i]), removed[i])
		}
		for i := e.ReplStart; i < e.ReplEnd; i++ {
			note(hasWord(now[i]) && !had[now[i]], !undone[i])
		}
	}
	if telling, some := kept[true]; some {
		return telling
	}
	return kept[false]
}

func hasWord(line string) bool {
	return strings.ContainsFunc(line, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
}

// lost marks the lines of a that b does not keep.
func lost(a, b []string) []bool {
	marks := make([]bool, len(a))
	for _, e := range diff(a, b) {
		for i := e.Start; i < e.End; i++ {
			marks[i] = true
		}
	}
	return marks
}
