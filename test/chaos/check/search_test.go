package check

import (
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	h "github.com/tinedb/tine/test/chaos/history"
)

var histories = flag.Int("histories", 5000, "how many to judge both ways")

// reference states the specification a second time, for Porcupine. A step of
// unknown outcome never returns, and does nothing if its condition fails.
func reference(s *step, now state) (legal bool, next state) {
	all := func(holds func(h.Cell, h.Value) bool) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(s.Values)), func(c h.Cell) bool { return !holds(c, s.Values[c]) })
	}
	var applies bool
	switch s.Kind {
	case h.Read, h.Fork:
		return all(func(c h.Cell, v h.Value) bool { return v == now[c] || v == h.Present && now[c] != h.Absent }), now
	case h.Write:
		applies = true
	case h.Swap:
		applies = all(func(c h.Cell, _ h.Value) bool { return now[c] == s.Expect })
		if s.Outcome == h.Refused {
			return !applies, now
		}
	case h.Merge:
		if s.Outcome == h.Refused {
			groundless := func(c h.Cell) bool { return now[c] == s.base[c] && now[c] != h.Absent }
			return s.blind || len(s.Conflicts) > 0 && !slices.ContainsFunc(s.Conflicts, groundless), now
		}
		applies = s.blind || all(func(c h.Cell, v h.Value) bool { return now[c] == s.base[c] || now[c] == v })
	}
	if applies {
		for c, v := range s.Values {
			now[c] = v
		}
	}
	return applies || s.Outcome == h.Unknown, now
}

func askPorcupine(steps []step) bool {
	ops := make([]porcupine.Operation, len(steps))
	for i, s := range steps {
		ops[i] = (porcupine.Operation{Input: &steps[i], Call: int64(s.Call), Return: int64(s.Return)})
		if s.Outcome == h.Unknown {
			ops[i].Return = math.MaxInt64
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return state{} },
		Step: func(now, s, _ any) (bool, any) { return reference(s.(*step), now.(state)) },
	}, ops)
}

// shape describes the histories to invent.
type shape struct {
	steps, cells int
	overlap      int  // how many steps' time a call may come before its effect, and a reply after
	unknown      int  // of changes, in a hundred
	anything     bool // of unknown outcome, and not only what the workload's clients leave so
}

// invent returns what the clients of a sound branch could have recorded.
func invent(random *rand.Rand, like shape) (steps []step) {
	past, written := []state{{}}, h.Value(0)
	for at := like.overlap; len(steps) < like.steps; at++ {
		now, earlier := past[len(past)-1], past[max(0, len(past)-1-random.IntN(4))]
		s := step{Op: h.Op{
			Kind: []h.Kind{h.Read, h.Read, h.Read, h.Write, h.Write, h.Write, h.Swap, h.Merge}[random.IntN(8)], Outcome: h.Done,
			Call: time.Duration(at - random.IntN(like.overlap+1)), Return: time.Duration(at + random.IntN(like.overlap+1)), Values: h.Values{},
		}}
		first := random.IntN(like.cells)
		for n := []int{1, 1, 1, 2, 3}[random.IntN(5)]; n > 0 && (s.Kind != h.Swap || len(s.Values) == 0); n-- {
			c := h.Cell(first - first%h.Keys + (first+n)%min(h.Keys, like.cells))
			written++
			s.Values[c] = written
			switch {
			case s.Kind == h.Read && now[c] != h.Absent && random.IntN(3) == 0:
				s.Values[c] = h.Present
			case s.Kind == h.Read:
				s.Values[c] = now[c]
			case s.Kind == h.Swap:
				s.Expect = earlier[c]
			case random.IntN(5) == 0:
				s.Values[c] = h.Absent
			}
			if s.Kind == h.Merge && now[c] != earlier[c] {
				s.Conflicts = append(s.Conflicts, c)
			}
		}
		if s.Kind == h.Merge {
			s.base = earlier
		}
		legal, next := reference(&s, now)
		deletes := slices.Contains(slices.Collect(maps.Values(s.Values)), h.Absent)
		mayBeLost := like.anything || s.Kind == h.Swap && s.Expect > 0 || s.Kind == h.Write && (len(s.Values) == 1 || len(s.Values) == 2 && first < h.Keys && !deletes)
		switch {
		case s.changes() && mayBeLost && random.IntN(100) < like.unknown:
			s.Outcome, s.Call = h.Unknown, max(0, s.Call-time.Duration(random.IntN(20)))
			s.Return = s.Call + 1
			if random.IntN(2) == 0 {
				next = now
			}
		case !legal:
			s.Outcome = h.Refused
		}
		steps, past = append(steps, s), append(past, next)
	}
	return steps
}

// spoil changes one step, which may or may not leave the history sound.
func spoil(random *rand.Rand, steps []step) {
	s, other := &steps[random.IntN(len(steps))], steps[random.IntN(len(steps))]
	switch c := slices.Min(slices.Collect(maps.Keys(s.Values))); {
	case random.IntN(3) == 0:
		s.Call, s.Return = other.Call, other.Return
	case s.Kind == h.Read:
		s.Values[c] = []h.Value{h.Absent, h.Present, other.Values[c]}[random.IntN(3)]
	case s.Kind == h.Write || s.Outcome != h.Done:
		s.Outcome = h.Done
	default:
		s.Outcome, s.blind = h.Refused, random.IntN(8) == 0
	}
}

func TestSearchAgreesWithPorcupine(t *testing.T) {
	unsound := 0
	for seed := range *histories {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		steps := invent(random, shape{steps: 4 + random.IntN(18), cells: []int{1, 2, 3, 3, 9}[random.IntN(5)], overlap: random.IntN(4), unknown: random.IntN(70), anything: true})
		for range random.IntN(4) {
			spoil(random, steps)
		}
		misfit, err := search(state{}, steps)
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, askPorcupine(steps), misfit == nil, "seed %d: %v", seed, steps)
		for _, width := range []int{generous, math.MaxInt} { // which small histories seldom reach
			s := sweep{steps: blur(steps), twin: twins(blur(steps)), width: width, deadline: time.Now().Add(searchTime)}
			_, stuck, _ := s.run(state{})
			require.True(t, stuck < 0 == (misfit == nil) || stuck < 0 && width == generous, "seed %d, width %d", seed, width)
		}
		unsound += one(misfit != nil)
	}
	t.Logf("%d of %d had no order", unsound, *histories)
	require.InDelta(t, 0.5, float64(unsound)/float64(*histories), 0.3, "too few of one kind to tell")
}

func TestManyUnknownOutcomesAreDecided(t *testing.T) {
	steps := invent(rand.New(rand.NewPCG(0, 1)), shape{steps: 3000, cells: 9, overlap: 4, unknown: 10})
	misfit, err := search(state{}, steps)
	require.NoError(t, err)
	require.Nil(t, misfit)

	// One more read returns a value that was overwritten long before.
	old := steps[slices.IndexFunc(steps, func(s step) bool { return s.Kind == h.Read && s.Values[0] > 0 })]
	stale := step{Op: h.Op{Kind: h.Read, Outcome: h.Done, Call: 4000, Return: 4001, Values: h.Values{0: old.Values[0]}}}
	misfit, err = search(state{}, append(steps, stale))
	require.NoError(t, err)
	require.Equal(t, &stale, misfit)
}
