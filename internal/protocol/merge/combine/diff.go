package combine

import "math/bits"

// edit replaces lines [Start, End) of one text with lines [ReplStart, ReplEnd) of another.
type edit struct{ Start, End, ReplStart, ReplEnd int }

// marked is a text, and which of its lines the other text does not keep.
type marked struct {
	lines   []string
	changed []bool // with one more, always false, for the end
}

// diff returns the edits that turn a into b, in order, with a kept line between each two.
func diff(a, b []string) (edits []edit) {
	old, now := marked{a, make([]bool, len(a)+1)}, marked{b, make([]bool, len(b)+1)}
	numbers := map[string]int{}
	wholeA, wholeB := number(a, numbers), number(b, numbers)
	restA, restB := trim(wholeA, wholeB)
	(&search{old: old, now: now}).mark(old.sift(restA, wholeB), now.sift(restB, wholeA))
	old.slide(now)
	now.slide(old)
	for i, j := 0, 0; i <= len(a); i, j = i+1, j+1 {
		e := edit{Start: i, End: old.runEnd(i), ReplStart: j, ReplEnd: now.runEnd(j)}
		i, j = e.End, e.ReplEnd
		if e.Start < e.End || e.ReplStart < e.ReplEnd {
			edits = append(edits, e)
		}
	}
	return edits
}

func number(texts []string, numbers map[string]int) []line {
	lines := make([]line, len(texts))
	for i, text := range texts {
		if numbers[text] == 0 {
			numbers[text] = len(numbers) + 1
		}
		lines[i] = line{numbers[text], i}
	}
	return lines
}

// As in git, a line is common if the other text has it about as often as the root of this one's length, or maxRare times.
// It counts as changed amid lines that the other text lacks, as a blank line does in a rewritten function.
const (
	maxRare = 1024
	amid    = 100 // lines in each direction
)

// sift marks those of some lines that the search is not to keep, and returns the rest.
func (m marked) sift(lines, other []line) (rest []line) {
	counts := map[int]int{}
	for _, l := range other {
		counts[l.text]++
	}
	matches := make([]int, len(lines))
	for i, l := range lines {
		matches[i] = counts[l.text]
	}
	often := min(maxRare, 1<<((bits.Len(uint(len(m.lines)))+1)/2))
	beside := func(at, step int) (lacked, common int) {
		for i := at + step; i >= 0 && i < len(lines) && lacked+common < amid && (matches[i] == 0 || matches[i] >= often); i += step {
			if matches[i] == 0 {
				lacked++
			} else {
				common++
			}
		}
		return lacked, common
	}
	for i, l := range lines {
		m.changed[l.at] = matches[i] == 0
		if matches[i] >= often {
			above, commonAbove := beside(i, -1)
			below, commonBelow := beside(i, 1)
			m.changed[l.at] = above > 0 && below > 0 && above+below > 3*(commonAbove+commonBelow+2)
		}
		if !m.changed[l.at] {
			rest = append(rest, l)
		}
	}
	return rest
}

func (m marked) markAll(lines []line) {
	for _, l := range lines {
		m.changed[l.at] = true
	}
}

func (m marked) runEnd(i int) int {
	for m.changed[i] {
		i++
	}
	return i
}

// slide gives a run of changed lines that could lie in several places the one that git gives it:
// the lowest at which the other text changes too, or else the lowest of all. Without that, an
// edit that both sides made could be found in two places, and be made twice.
func (m marked) slide(other marked) {
	var faced []bool // by the number of kept lines above, whether the other text changes there
	for j := 0; j <= len(other.lines); j = other.runEnd(j) + 1 {
		faced = append(faced, other.changed[j])
	}
	for r := (run{marked: m}); r.from <= len(m.lines); r.from, r.kept = r.to+1, r.kept+1 {
		r.to = m.runEnd(r.from)
		if r.to == r.from {
			continue
		}
		best := 0
		for size := 0; size != r.to-r.from; { // again, if it has met another run
			size = r.to - r.from
			for r.canRise() {
				r.rise()
			}
			for best = -1; ; r.sink() {
				if faced[r.kept] {
					best = r.kept
				}
				if !r.canSink() {
					break
				}
			}
		}
		for best >= 0 && r.kept > best {
			r.rise()
		}
	}
}

// run is the changed lines [from, to), which have a number of kept lines above them.
type run struct {
	marked
	from, to, kept int
}

func (r *run) canRise() bool { return r.from > 0 && r.lines[r.from-1] == r.lines[r.to-1] }

func (r *run) canSink() bool { return r.to < len(r.lines) && r.lines[r.from] == r.lines[r.to] }

func (r *run) rise() {
	r.from, r.to, r.kept = r.from-1, r.to-1, r.kept-1
	r.changed[r.from], r.changed[r.to] = true, false
	for r.from > 0 && r.changed[r.from-1] {
		r.from--
	}
}

func (r *run) sink() {
	r.changed[r.from], r.changed[r.to] = false, true
	r.from, r.to, r.kept = r.from+1, r.runEnd(r.to), r.kept+1
}
