package branching_test

import (
	"maps"
	"slices"
)

// A reply and a read do not always say which version a merge stored: a choice and a plain copy can hold one value. So each place has a
// trail of all that has happened to it, and the test passes only while some one reading of that whole trail obeys the rule at every step.

// holding is what a branch has at one place.
type holding struct {
	*write
	received history // which no merge offers again
}

func (h holding) store(w *write) holding {
	return holding{w, h.received.with(history{w: true})}
}

// event is one step of a trail.
type event struct {
	// explain returns each result that the rule allows, given the earlier events' holdings, and that fits what was seen.
	explain func() []holding
	untried []holding // the first is that of the current reading
}

// holding accepts nil, for a place that nobody has written.
func (e *event) holding() holding {
	if e == nil {
		return holding{write: never}
	}
	return e.untried[0]
}

func (e *event) start() {
	e.untried = nil
	for _, h := range e.explain() {
		if !slices.ContainsFunc(e.untried, func(other holding) bool { return h.isLike(other.write) }) {
			e.untried = append(e.untried, h)
		}
	}
}

// isLike reports whether two results of one event differ only in their numbers.
func (w *write) isLike(other *write) bool {
	earlier := func(w *write) history { return w.history.without(history{w: true}) }
	return w.value == other.value && w.copies == other.copies && w.manner == other.manner && (w == never) == (other == never) && maps.Equal(earlier(w), earlier(other))
}

type trail []*event

// maxRereadings ends the search for a reading, which then counts as a failure.
const maxRereadings = 50_000

// read explains the last event, by another reading of the earlier ones if it must, and reports whether it could.
func (t trail) read() bool {
	i := len(t) - 1
	t[i].start()
	for range maxRereadings {
		switch explained := len(t[i].untried) > 0; {
		case explained && i == len(t)-1:
			return true
		case explained:
			i++
			t[i].start()
		case i == 0:
			return false
		default:
			i--
			t[i].untried = t[i].untried[1:]
		}
	}
	return false
}
