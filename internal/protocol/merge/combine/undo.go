package combine

import (
	"bytes"
	"slices"
	"strings"
)

// A Change is the lines in which one text differs from an earlier one. Line ends count for nothing, since git may convert them.
type Change struct {
	old, now []string
	edits    []edit
}

// ChangeOf returns that between two texts.
func ChangeOf(before, after []byte) Change {
	old, now := splitBare(before), splitBare(after)
	return Change{old, now, diff(old, now)}
}

// Lines returns those that it removes or adds.
func (c Change) Lines() (lines []string) {
	for _, e := range c.edits {
		lines = append(append(lines, c.old[e.Start:e.End]...), c.now[e.ReplStart:e.ReplEnd]...)
	}
	return lines
}

// UndoneIn returns the number of the first line at which a version undoes the change, or 0. It does if it lacks a line where the
// change has added it, or has one again where the change has removed it. Only the lines that counts accepts are judged.
func (c Change) UndoneIn(version []byte, counts func(line string) bool) int {
	other := splitBare(version)
	gone, stillGone := lost(c.now, other), lost(c.old, other)
	put := map[string]bool{} // by the version
	for i, isNew := range lost(other, c.now) {
		put[other[i]] = put[other[i]] || isNew
	}
	for _, e := range c.edits {
		for i := e.ReplStart; i < e.ReplEnd; i++ {
			if gone[i] && counts(c.now[i]) {
				return i + 1
			}
		}
		for i := e.Start; i < e.End; i++ {
			if !stillGone[i] && put[c.old[i]] && counts(c.old[i]) {
				return e.ReplStart + 1
			}
		}
	}
	return 0
}

func splitBare(text []byte) (lines []string) {
	lines = slices.Grow(lines, bytes.Count(text, []byte("\n"))+1)
	for line := range strings.Lines(string(text)) {
		lines = append(lines, strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r"))
	}
	return lines
}
