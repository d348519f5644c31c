// Package combine joins two sides' edits of one text, and shows one side's as a patch.
//
// It follows git's rule. Edits join if an unchanged line lies between them, or if they are the
// same edit. Anything else is a refusal with its reason, and never text with conflict markers.
package combine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxText is the size of the largest text that is joined or shown.
const MaxText = 8 << 20

// The reasons why contents are not joined, other than their lines.
var (
	ErrTooLarge = fmt.Errorf("it is larger than the %d MiB that can be joined", MaxText>>20)
	ErrBinary   = errors.New("it is binary")
	// ErrNotEdited is for the caller, who knows what the contents belong to.
	ErrNotEdited = errors.New("both sides added it, or one deleted it or changed its kind")
)

// magics open the binary formats that need not hold a NUL, and have offsets that a join would break.
var magics = []string{"%PDF-", "!<arch>\n"}

// CheckText returns why contents are not text, or nil.
func CheckText(contents []byte) error {
	opens := func(magic string) bool { return bytes.HasPrefix(contents, []byte(magic)) }
	switch {
	case len(contents) > MaxText:
		return ErrTooLarge
	case bytes.IndexByte(contents, 0) >= 0 || slices.ContainsFunc(magics, opens):
		return ErrBinary
	}
	return nil
}

// Lines returns base with both sides' edits, or why they cannot be joined.
func Lines(base, ours, theirs []byte) ([]byte, error) {
	for _, contents := range [][]byte{base, ours, theirs} {
		if err := CheckText(contents); err != nil {
			return nil, err
		}
	}
	was := split(base)
	sides := [2]*side{newSide(was, ours), newSide(was, theirs)}
	var joined []string
	done := 0
	for len(sides[0].edits)+len(sides[1].edits) > 0 {
		from := min(sides[0].next(), sides[1].next())
		starts := [2]int{from + sides[0].shift, from + sides[1].shift}
		to, edited := from, [2]bool{}
		for min(sides[0].next(), sides[1].next()) <= to { // edits that touch form one stretch
			for i, s := range sides {
				if s.next() <= to {
					to, edited[i] = max(to, s.take()), true
				}
			}
		}
		ours, theirs := sides[0].lines[starts[0]:to+sides[0].shift], sides[1].lines[starts[1]:to+sides[1].shift]
		if !edited[0] {
			ours = theirs
		} else if edited[1] && !slices.Equal(ours, theirs) {
			return nil, fmt.Errorf("both sides changed it at or beside line %d", from+1)
		}
		joined, done = append(append(joined, was[done:from]...), ours...), to
	}
	return []byte(strings.Join(append(joined, was[done:]...), "")), nil
}

// side is one side's text, and those of its edits that are still to be joined.
type side struct {
	lines []string
	edits []edit
	shift int // from a line of the base to the same line here, after the edits so far
}

func newSide(base []string, text []byte) *side {
	lines := split(text)
	return &side{lines: lines, edits: diff(base, lines)}
}

// next returns the line of the base at which the next edit starts.
func (s *side) next() int {
	if len(s.edits) == 0 {
		return MaxText + 1
	}
	return s.edits[0].Start
}

// take passes the next edit, and returns the line of the base at which it ends.
func (s *side) take() int {
	e := s.edits[0]
	s.edits, s.shift = s.edits[1:], e.ReplEnd-e.End
	return e.End
}

// split returns the lines, each with its newline if it has one.
func split(text []byte) []string { return slices.Collect(strings.Lines(string(text))) }
