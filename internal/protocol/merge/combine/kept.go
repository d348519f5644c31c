package combine

import (
	"slices"
	"strings"
	"unicode"
)

// Keeps reports whether a version has any of a change: a line that both have added, or removed, at the same place.
// Blank lines, braces and lines that the text had already are everywhere, so they count only if the change has no others.
func Keeps(before, after, version []byte) bool {
	old, now, other := split(before), split(after), split(version)
	isNew := telling(old)
	kept := map[bool]bool{} // by whether the line tells
	note := func(tells, likewise bool) { kept[tells] = kept[tells] || likewise }
	removed, undone := lost(old, other), lost(now, other)
	for _, e := range diff(old, now) {
		for i := e.Start; i < e.End; i++ {
			note(hasWord(old[i]), removed[i])
		}
		for i := e.ReplStart; i < e.ReplEnd; i++ {
			note(isNew(now[i]), !undone[i])
		}
	}
	if told, some := kept[true]; some {
		return told
	}
	return kept[false]
}

// Common returns base with the edits that both sides have made alike.
func Common(base, ours, theirs []byte) []byte {
	was := split(base)
	one, other := newSide(was, ours), newSide(was, theirs)
	made := map[[2]int][]string{}
	for _, e := range other.edits {
		made[[2]int{e.Start, e.End}] = other.lines[e.ReplStart:e.ReplEnd]
	}
	var common []string
	done := 0
	for _, e := range one.edits {
		if lines, both := made[[2]int{e.Start, e.End}]; both && slices.Equal(lines, one.lines[e.ReplStart:e.ReplEnd]) {
			common, done = append(append(common, was[done:e.Start]...), lines...), e.End
		}
	}
	return []byte(strings.Join(append(common, was[done:]...), ""))
}

// telling returns a test for lines that are unlikely to be added to a text by chance.
func telling(text []string) func(line string) bool {
	had := map[string]bool{}
	for _, line := range text {
		had[line] = true
	}
	return func(line string) bool { return hasWord(line) && !had[line] }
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
