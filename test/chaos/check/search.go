package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// searchTime bounds one search. A history that cannot be decided in it fails.
const searchTime = 2 * time.Minute

// sweep goes through a history in time. It keeps the worlds that the replies so far allow, and places
// a step only when a reply forces it. If any order explains the history, one of this form does:
//
//   - A step that changes nothing goes as soon as it is legal.
//   - An optional change of one cell goes just before a step that needs it. Otherwise it could
//     go after the next step that reads the cell, or be dropped if that one writes it.
//   - Of optional steps that no step can tell apart, the earliest goes first.
//   - Of two worlds that differ only in that one has spent more optional steps, the other can do all it can.
//
// So an optional step costs next to nothing until a reply needs it.
type sweep struct {
	steps    []step
	twin     []int   // the last earlier optional step that is like this one, or -1
	slots    [64]int // the steps in flight, bar optional ones
	inFlight uint64  // which slots are in use
	offered  []int   // the optional steps that have been called
	width    int     // how many worlds to keep at one position
	narrowed bool    // whether that has lost any
	deadline time.Time
	scratch  big.Int
}

type world struct {
	position
	spent *big.Int // which optional steps it has placed; never changed
	count int      // of those
	order *link
}

type position struct {
	now    state
	placed uint64 // of the slots in flight
}

type link struct {
	step   int
	before *link
}

// worlds holds none that another makes needless.
type worlds map[position][]world

// add reports whether w brings anything new, and returns it as it was kept.
func (s *sweep) add(ws worlds, w world) (_ world, added bool) {
	within := func(a, b world) bool { return a.spent == b.spent || s.scratch.AndNot(a.spent, b.spent).Sign() == 0 }
	rivals := ws[w.position]
	if slices.ContainsFunc(rivals, func(r world) bool { return within(r, w) }) {
		return w, false
	}
	rivals = slices.DeleteFunc(rivals, func(r world) bool { return within(w, r) })
	switch {
	case s.width == generous && len(rivals) > 0:
		w.spent, rivals = new(big.Int).And(w.spent, rivals[0].spent), nil
	case s.width != generous && len(rivals) == s.width:
		s.narrowed = true
		worst := slices.IndexFunc(rivals, func(r world) bool { return r.count > w.count })
		if worst < 0 {
			return w, false
		}
		rivals = slices.Delete(rivals, worst, worst+1)
	}
	ws[w.position] = append(rivals, w)
	return w, true
}

// generous is the width of a sweep that joins the worlds at a position, and counts a step as spent only if all have spent it.
const generous = 0

// search returns a step whose reply no order explains, or nil. An error means that it could not tell.
//
// Worlds that chose different optional steps for one need never meet again, so they multiply. A sweep that keeps
// only a few can find an order, and a generous one can show that there is none. Wider sweeps settle the rest.
func search(initial state, steps []step) (misfit *step, _ error) {
	blurred, deadline := blur(steps), time.Now().Add(searchTime)
	for _, width := range []int{1, generous, 4, 32, 256, math.MaxInt} {
		s := sweep{steps: blurred, twin: twins(blurred), width: width, deadline: deadline}
		order, stuck, err := s.run(initial)
		switch {
		case err != nil:
			return nil, err
		case stuck >= 0 && !s.narrowed:
			return &steps[stuck], nil
		case stuck < 0 && explains(initial, steps, order):
			return nil, nil
		}
	}
	return nil, errors.New("the search found an order that is wrong")
}

// run returns an order and -1, or else the step at whose reply no world was left.
func (s *sweep) run(initial state) (order []int, stuck int, _ error) {
	steps := s.steps
	possible := []world{{position: position{now: initial}, spent: new(big.Int)}}
	slotOf := make([]int, len(steps))
	for _, e := range events(steps) {
		switch {
		case steps[e.step].optional():
			s.offered = append(s.offered, e.step)
		case e.reply:
			possible = s.force(possible, slotOf[e.step])
			if time.Now().After(s.deadline) {
				return nil, 0, fmt.Errorf("no order of its %d operations was found in %v", len(steps), searchTime)
			}
			if len(possible) == 0 {
				return nil, e.step, nil
			}
		case s.inFlight == math.MaxUint64:
			return nil, 0, errors.New("more than 64 operations overlap")
		default:
			slot := bits.TrailingZeros64(^s.inFlight)
			slotOf[e.step], s.slots[slot] = slot, e.step
			s.inFlight |= 1 << slot
		}
	}
	for l := possible[0].order; l != nil; l = l.before {
		order = append(order, l.step)
	}
	slices.Reverse(order)
	return order, -1, nil
}

// force returns the worlds that follow from these once the step in a slot has been placed, and frees the slot.
func (s *sweep) force(queue []world, slot int) []world {
	met, after := worlds{}, worlds{}
	for ; len(queue) > 0 && time.Now().Before(s.deadline); queue = queue[1:] {
		w := queue[0]
		for at, i := range s.waiting(w) {
			if next, legal := s.place(w, i, at); legal && !s.steps[i].changes() {
				w = next
			}
		}
		if w.placed&(1<<slot) != 0 {
			w.placed &^= 1 << slot
			s.add(after, w)
			continue
		}
		w, added := s.add(met, w)
		if !added {
			continue
		}
		for at, i := range s.waiting(w) {
			if next, legal := s.place(w, i, at); legal {
				queue = append(queue, next)
			}
		}
		spare := s.spare(w)
		for _, i := range spare {
			if next, legal := s.steps[i].apply(w.now); legal && next != w.now && s.wanted(w, spare, &s.steps[i]) {
				queue = append(queue, world{position{next, w.placed}, new(big.Int).SetBit(w.spent, i, 1), w.count + 1, &link{i, w.order}})
			}
		}
	}
	s.inFlight &^= 1 << slot
	return slices.Concat(slices.Collect(maps.Values(after))...)
}

// waiting yields the slots in flight that a world has not placed, and their steps.
func (s *sweep) waiting(w world) func(yield func(slot, step int) bool) {
	return func(yield func(int, int) bool) {
		for left := s.inFlight &^ w.placed; left != 0; left &= left - 1 {
			if slot := bits.TrailingZeros64(left); !yield(slot, s.slots[slot]) {
				return
			}
		}
	}
}

func (s *sweep) place(w world, i, slot int) (world, bool) {
	next, legal := s.steps[i].apply(w.now)
	return world{position{next, w.placed | 1<<slot}, w.spent, w.count, &link{i, w.order}}, legal
}

// spare returns the optional steps that a world may place next.
func (s *sweep) spare(w world) (spare []int) {
	for _, i := range s.offered {
		if w.spent.Bit(i) == 0 && (s.twin[i] < 0 || w.spent.Bit(s.twin[i]) == 1) {
			spare = append(spare, i)
		}
	}
	return spare
}

// wanted reports whether there could be a reason to place an optional change now.
func (s *sweep) wanted(w world, spare []int, change *step) bool {
	if len(change.Values) > 1 {
		return true // it may have to precede a write of one cell, for the sake of another
	}
	for c, v := range change.Values {
		needs := func(i int) bool { return !s.steps[i].admits(c, w.now[c]) && s.steps[i].admits(c, v) }
		for _, i := range s.waiting(w) {
			if needs(i) {
				return true
			}
		}
		return slices.ContainsFunc(spare, needs)
	}
	return false
}

type event struct {
	at    time.Duration
	reply bool
	step  int
}

// events returns the calls and replies in order. Steps that only touch overlap.
func events(steps []step) (all []event) {
	for i := range steps {
		all = append(all, event{steps[i].Call, false, i})
	}
	for i := range steps {
		if !steps[i].optional() {
			all = append(all, event{steps[i].Return, true, i})
		}
	}
	slices.SortStableFunc(all, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return all
}

// blur returns the steps with one value in place of all those that no step could tell apart.
func blur(steps []step) []step {
	const unnamed h.Value = math.MaxInt32
	named := map[h.Value]bool{h.Absent: true}
	for _, s := range steps {
		named[s.Expect] = true
		for _, c := range s.Conflicts {
			named[s.base[c]] = true
		}
		for c, v := range s.Values {
			named[s.base[c]] = true
			named[v] = named[v] || s.Kind != h.Write && s.Kind != h.Swap
		}
	}
	blurred := slices.Clone(steps)
	for i, s := range steps {
		if s.changes() {
			blurred[i].Values = maps.Clone(s.Values)
			for c, v := range s.Values {
				if !named[v] {
					blurred[i].Values[c] = unnamed
				}
			}
		}
	}
	return blurred
}

func twins(steps []step) []int {
	twin, last := make([]int, len(steps)), map[string]int{}
	for _, e := range events(steps) {
		if s := &steps[e.step]; s.optional() {
			effect := fmt.Sprint(s.Kind, s.Values, s.Expect, s.base, s.blind)
			twin[e.step], last[effect] = last[effect]-1, e.step+1
		}
	}
	return twin
}
