package check

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	h "github.com/tinedb/tine/test/chaos/history"
)

// state is one branch's area.
type state [h.Cells]h.Value

// step is an operation as one branch sees it. A fork is a read of every cell. A
// merge has in Values the cells that its source changed, and in base what they were.
type step struct {
	h.Op
	base  state
	blind bool // a merge that is taken to land, whatever it overwrites
}

// apply is the whole specification: what a branch that did one thing at a time would answer.
func (s *step) apply(now state) (legal bool, next state) {
	var applies bool
	switch s.Kind {
	case h.Read, h.Fork:
		return all(s.Values, func(c h.Cell, v h.Value) bool { return v == now[c] || v == h.Present && now[c] != h.Absent }), now
	case h.Write:
		applies = true
	case h.Swap:
		applies = all(s.Values, func(c h.Cell, _ h.Value) bool { return now[c] == s.Expect })
		if s.Outcome == h.Refused {
			return !applies, now
		}
	case h.Merge:
		if s.Outcome == h.Refused {
			// A key that is absent again may have been written and deleted meanwhile.
			groundless := func(c h.Cell) bool { return now[c] == s.base[c] && now[c] != h.Absent }
			return s.blind || len(s.Conflicts) > 0 && !slices.ContainsFunc(s.Conflicts, groundless), now
		}
		applies = s.blind || all(s.Values, func(c h.Cell, v h.Value) bool { return now[c] == s.base[c] || now[c] == v })
	}
	if applies {
		for c, v := range s.Values {
			now[c] = v
		}
	}
	return applies || s.Outcome == h.Unknown, now
}

func all(values h.Values, holds func(h.Cell, h.Value) bool) bool {
	for c, v := range values {
		if !holds(c, v) {
			return false
		}
	}
	return true
}

func (s *step) changes() bool {
	return (s.Kind == h.Write || s.Kind == h.Swap || s.Kind == h.Merge) && s.Outcome != h.Refused
}

// searchTime bounds one search. A history that cannot be decided in it fails.
const searchTime = 2 * time.Minute

// search looks for an order of the steps that respects real time and that apply accepts.
//
// A step of unknown outcome may come last, where it changes no answer, and each one
// doubles the search. So the first try leaves out those whose values nobody saw.
func search(initial state, steps []step) porcupine.CheckResult {
	seen := firstSeen(steps)
	likely := slices.DeleteFunc(slices.Clone(steps), func(s step) bool {
		return s.Outcome == h.Unknown && all(s.Values, func(_ h.Cell, v h.Value) bool { return v != h.Absent && seen[v] == 0 })
	})
	result := porcupine.CheckOperationsTimeout(model(initial), operations(likely), searchTime)
	if result != porcupine.Ok && len(likely) < len(steps) {
		result = porcupine.CheckOperationsTimeout(model(initial), operations(steps), searchTime)
	}
	return result
}

// stuck returns the earliest-ending step that the longest legal order leaves out.
func stuck(initial state, steps []step) (first step) {
	ops := operations(steps)
	_, info := porcupine.CheckOperationsVerbose(model(initial), ops, searchTime/10)
	placed := map[int]bool{}
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(placed) {
			clear(placed)
			for _, i := range order {
				placed[i] = true
			}
		}
	}
	end := int64(math.MaxInt64)
	for i, op := range ops {
		if !placed[i] && op.Return < end {
			first, end = steps[i], op.Return
		}
	}
	return first
}

func model(initial state) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initial },
		Step: func(now, s, _ any) (bool, any) { return s.(*step).apply(now.(state)) },
	}
}

func operations(steps []step) []porcupine.Operation {
	seen := firstSeen(steps)
	ops := make([]porcupine.Operation, len(steps))
	for i, s := range steps {
		end := s.Return
		if s.Outcome == h.Unknown {
			end = math.MaxInt64
			for v := range maps.Values(s.Values) {
				if at := seen[v]; at > 0 && s.Kind != h.Merge { // only this step can have stored v
					end = min(end, max(at, s.Call))
				}
			}
		}
		ops[i] = porcupine.Operation{Input: &steps[i], Call: int64(s.Call), Return: int64(end)}
	}
	return ops
}

// firstSeen returns, for each written value, when a reply first showed it.
func firstSeen(steps []step) map[h.Value]time.Duration {
	seen := map[h.Value]time.Duration{}
	for _, s := range steps {
		for _, v := range s.Values {
			if (s.Kind == h.Read || s.Kind == h.Fork) && v > 0 && (seen[v] == 0 || s.Return < seen[v]) {
				seen[v] = s.Return
			}
		}
	}
	return seen
}
