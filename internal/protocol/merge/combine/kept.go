package combine

import (
	"strings"
	"unicode"
)

// Kept counts the lines that a change has added or removed, and those of them that a version has likewise, at the same place.
// Blank lines and braces are everywhere, so they count only if the change has no others.
func Kept(before, after, version []byte) (kept, all int) {
	old, now, other := split(before), split(after), split(version)
	var counts [2]struct{ kept, all int } // of the lines that have a word, and of the rest
	count := func(line string, likewise bool) {
		c := &counts[0]
		if !strings.ContainsFunc(line, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }) {
			c = &counts[1]
		}
		c.all++
		if likewise {
			c.kept++
		}
	}
	removed, undone := lost(old, other), lost(now, other)
	for _, e := range diff(old, now) {
		for i := e.Start; i < e.End; i++ {
			count(old[i], removed[i])
		}
		for i := e.ReplStart; i < e.ReplEnd; i++ {
			count(now[i], !undone[i])
		}
	}
	if counts[0].all == 0 {
		return counts[1].kept, counts[1].all
	}
	return counts[0].kept, counts[0].all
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
