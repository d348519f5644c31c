package combine

import "github.com/aymanbagabas/go-udiff/lcs"

// edit replaces lines [Start, End) of one text with lines [ReplStart, ReplEnd) of another.
type edit = lcs.Diff

// searches bounds the calls of the library for one diff. Each finds about fifty edits from
// either end, and gives the rest as one. What is left after them stays one edit, which joins with less.
const searches = 64

// marked is a text, and which of its lines the other text does not keep.
type marked struct {
	lines   []string
	changed []bool // with one more, always false, for the end
}

// diff returns the edits that turn a into b, in order, with a kept line between each two.
func diff(a, b []string) (edits []edit) {
	old, now := marked{a, make([]bool, len(a)+1)}, marked{b, make([]bool, len(b)+1)}
	budget := searches
	mark(old, now, edit{End: len(a), ReplEnd: len(b)}, &budget)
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

// mark finds the changed lines within a stretch of two texts.
func mark(old, now marked, within edit, budget *int) {
	*budget--
	a, aAt := old.shared(within.Start, within.End, now.lines[within.ReplStart:within.ReplEnd])
	b, bAt := now.shared(within.ReplStart, within.ReplEnd, old.lines[within.Start:within.End])
	for _, e := range lcs.DiffLines(a, b) {
		if e.End-e.Start > 1 && e.ReplEnd-e.ReplStart > 1 && e.End-e.Start < len(a) && *budget > 0 {
			mark(old, now, edit{Start: aAt[e.Start], End: aAt[e.End-1] + 1, ReplStart: bAt[e.ReplStart], ReplEnd: bAt[e.ReplEnd-1] + 1}, budget)
			continue
		}
		old.markAll(aAt[e.Start:e.End])
		now.markAll(bAt[e.ReplStart:e.ReplEnd])
	}
}

// shared marks the lines in [from, to) that others lack, which spares the search most
// edits. It returns the rest, and where each is.
func (m marked) shared(from, to int, others []string) (lines []string, at []int) {
	known := make(map[string]bool, len(others))
	for _, line := range others {
		known[line] = true
	}
	for i := from; i < to; i++ {
		m.changed[i] = !known[m.lines[i]]
		if !m.changed[i] {
			lines, at = append(lines, m.lines[i]), append(at, i)
		}
	}
	return lines, at
}

func (m marked) markAll(at []int) {
	for _, i := range at {
		m.changed[i] = true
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
