package combine

// Where lines recur, many diffs are equally short, and two of them can join to different texts. So this search takes
// the one that git's takes. It is Myers's, in linear space: "An O(ND) Difference Algorithm and Its Variations", section 4b.

// maxSteps bounds the work of one diff. What is left after that stays one edit, which joins with less.
const maxSteps = 1 << 27

// line is one that the search may keep.
type line struct {
	text int // equal lines have one number
	at   int
}

type search struct {
	old, now marked
	steps    int
}

// mark finds the fewest lines to change between two stretches.
func (s *search) mark(a, b []line) {
	a, b = trim(a, b)
	if x, y, found := s.middle(a, b); found {
		s.mark(a[:x], b[:y])
		s.mark(a[x:], b[y:])
		return
	}
	s.old.markAll(a)
	s.now.markAll(b)
}

// trim takes off the lines with which both begin, and then those with which both end.
func trim(a, b []line) (_, _ []line) {
	for len(a) > 0 && len(b) > 0 && a[0].text == b[0].text {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1].text == b[len(b)-1].text {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return a, b
}

// front is how far paths with some number of edits reach from one end of two texts. It counts lines from that end.
// Diagonal k holds the paths that have passed k more lines of the first text than of the second.
type front struct {
	edits   int
	reached []int // lines of the first text, on the diagonals -edits, -edits+2 and so on; negative for none
}

func (f front) on(k int) int {
	if i := k + f.edits; i >= 0 && i%2 == 0 && i/2 < len(f.reached) {
		return f.reached[i/2]
	}
	return -1
}

// advance allows one more edit, in texts of n and m lines.
func (s *search) advance(f front, n, m int, equal func(x, y int) bool) front {
	next := front{f.edits + 1, make([]int, len(f.reached)+1)}
	for i := range next.reached {
		k, x := 2*i-next.edits, -1
		if from := f.on(k - 1); from >= 0 && from < n {
			x = from + 1
		}
		if from := f.on(k + 1); from-k <= m {
			x = max(x, from)
		}
		for ; x >= 0 && x < n && x-k < m && equal(x, x-k); x++ {
			s.steps++
		}
		next.reached[i] = x
	}
	s.steps += len(next.reached)
	return next
}

// middle returns a point halfway along a shortest path: where the fronts from both ends first meet, with the most removals before it.
func (s *search) middle(a, b []line) (x, y int, found bool) {
	n, m := len(a), len(b)
	down, up := front{reached: []int{0}}, front{reached: []int{0}}
	for n > 0 && m > 0 && s.steps < maxSteps {
		descends := down.edits == up.edits
		if descends {
			down = s.advance(down, n, m, func(x, y int) bool { return a[x].text == b[y].text })
		} else {
			up = s.advance(up, n, m, func(x, y int) bool { return a[n-1-x].text == b[m-1-y].text })
		}
		for k := down.edits; k >= -down.edits; k -= 2 {
			above, below := down.on(k), up.on(n-m-k)
			if above < 0 || below < 0 || above+below < n {
				continue
			} else if !descends {
				above = n - below
			}
			return above, above - k, true
		}
	}
	return 0, 0, false
}
