package manifest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// toy is a schema. Every change gives it a new generation, which is 0 for one that no branch has had.
type toy struct {
	generation int
	things     []int
}

// join returns theirs with the changes from base to ours, as the database works it out.
func join(base, ours, theirs toy) toy {
	switch is := func(a, b toy) bool { return a.generation != 0 && a.generation == b.generation }; {
	case is(theirs, base):
		return ours
	case is(ours, theirs), is(ours, base):
		return theirs
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(ours.things, theirs.things))))
	return toy{things: slices.DeleteFunc(all, func(n int) bool {
		return slices.Contains(base.things, n) && (!slices.Contains(ours.things, n) || !slices.Contains(theirs.things, n))
	})}
}

// changes are those that a branch has had. A negative one drops what its opposite made.
type changes map[int]bool

func (c changes) things() (made []int) {
	for n := range c {
		if n > 0 && !c[-n] {
			made = append(made, n)
		}
	}
	slices.Sort(made)
	return made
}

// web is a few branches that change their schemas, merge in every direction, and are reclaimed at once.
type web struct {
	script
	rand    *rand.Rand
	live    []string
	has     map[string]changes
	schemas map[string]toy
	at      map[uint64]toy // by the marker of a cut
	history []string
}

func (w *web) cutOf(name string) *branch.Cut {
	cut := w.cut(name)
	w.at[cut.Rows.Marker] = w.schemas[name]
	return cut
}

func (w *web) do(c Command) Outcome {
	c.Format = format
	outcome := w.state.Apply(w.records, &c)
	require.Nil(w.t, outcome.Err)
	return outcome
}

func (w *web) read(c *branch.Common) toy {
	if c.At != nil {
		return w.at[c.At.Cut.Rows.Marker]
	}
	require.NotNil(w.t, c.Base, "part of the base is unknown after %q", w.history)
	return join(w.read(c.Base), w.read(c.Ours), w.read(c.Theirs))
}

func (w *web) altered(name string) {
	w.now++
	w.schemas[name] = toy{int(w.now), w.has[name].things()}
}

func (w *web) merge(source, target string) {
	id := w.do(Command{Intend: &Merge{Cut: w.cutOf(source), Target: w.ids[target], Attempt: fmt.Sprint(w.now)}}).Merge.ID
	base := w.read(w.state.PlanToStage(id).Schemas[branch.AnyPart].Shared)
	maps.Copy(w.has[target], w.has[source])
	require.ElementsMatch(w.t, w.has[target].things(), join(base, w.schemas[source], w.schemas[target]).things, "after %q", w.history)
	w.now++
	decide := &Decide{ID: id, Verdict: Committed, ClosedAt: branch.Version(w.now), Sure: true}
	if base.generation != w.schemas[source].generation {
		decide.Report.Written.Generation = "new"
		w.altered(target)
	}
	w.do(Command{Decide: decide})
	w.do(Command{Finish: id})
}

func (w *web) step(n int) {
	i := w.rand.IntN(len(w.live))
	name, other := w.live[i], w.live[w.rand.IntN(len(w.live))]
	note := func(words ...any) { w.history = append(w.history, fmt.Sprint(words...)) }
	switch lot, things := w.rand.IntN(16), w.has[name].things(); {
	case len(w.live) < 3 || lot < 2 && len(w.live) < 7:
		fork := fmt.Sprint("b", n)
		note(name, " forks ", fork)
		w.describe(w.do(Command{Fork: &Fork{Name: fork, Cut: w.cutOf(name), Count: 1}}))
		w.live, w.has[fork], w.schemas[fork] = append(w.live, fork), maps.Clone(w.has[name]), w.schemas[name]
	case lot == 2 && i > 0:
		note(name, " goes")
		w.do(Command{Discard: []string{name}})
		w.do(Command{Fenced: ids(w.state.Unfenced())})
		if unneeded := ids(w.state.Unneeded()); unneeded != nil {
			w.do(Command{Forget: unneeded})
		}
		w.live = slices.Delete(w.live, i, i+1)
	case lot == 3 && things != nil:
		dropped := things[w.rand.IntN(len(things))]
		note(name, " drops ", dropped)
		w.has[name][-dropped] = true
		w.altered(name)
	case lot == 4, lot == 5:
		note(name, " makes ", n)
		w.has[name][n] = true
		w.altered(name)
	case name != other:
		note(name, " into ", other)
		w.merge(name, other)
	}
	cut := w.cut(branch.MainName)
	w.do(Command{Horizon: &branch.Horizon{Rows: cut.Rows, Index: map[branch.ShardID]branch.Version{0: cut.Index, 1: cut.Index, 2: cut.Index}}})
}

func TestBranchesInAWebHaveAnExactBase(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := &web{
				script: script{t: t, records: consensus.NewMemory(), state: NewState(), ids: map[string]branch.ID{branch.MainName: branch.Main}},
				rand:   rand.New(rand.NewPCG(seed, 0)), live: []string{branch.MainName}, has: map[string]changes{branch.MainName: {}},
				schemas: map[string]toy{}, at: map[uint64]toy{},
			}
			w.do(Command{Found: &Found{Secret: "secret", Shards: 2}})
			w.altered(branch.MainName)
			for n := range 100 {
				w.step(n + 1)
			}
		})
	}
}
