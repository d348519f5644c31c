package branching_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestRandomTrees")
	seeds     = flag.Uint64("seeds", 4, "the number of seeds")
	steps     = flag.Int("steps", 400, "the number of steps for each seed")
)

// state is a branch at one time. Its sets are never changed in place.
type state struct {
	current map[place]*event
	// These say whose work a merge brings.
	instants, offered map[*instant]bool // that have had a part in it, and that are as received
}

func (s state) at(p place) holding { return s.current[p].holding() }

// instant is a state at which a branch was forked or merged from.
type instant struct {
	state
	owner *model
}

// model is a branch the slow way.
type model struct {
	*site
	state
	parent *model
	start  *instant            // of its parent
	took   map[*model]*instant // by its last merge
}

func union[K comparable](sets ...map[K]bool) map[K]bool {
	all := map[K]bool{}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return all
}

func (m *model) cut() *instant {
	at := &instant{owner: m}
	m.instants, m.offered = union(m.instants, map[*instant]bool{at: true}), union(m.offered, map[*instant]bool{at: true})
	at.state = m.state
	return at
}

func (m *model) contents() contents {
	all := contents{}
	for p := range m.current {
		if value := m.at(p).value; value != "" {
			all[p] = value
		}
	}
	return all
}

// landedMerge is one that can be reverted.
type landedMerge struct {
	id            uint64
	target        *model
	before, after state
	foreign       bool // it brought the work of a branch that does not descend from its target
}

// world is one seed's tree of branches.
type world struct {
	t      *testing.T
	rand   *rand.Rand
	live   []*model // main first
	merges []landedMerge
	trails map[place]trail

	landed, refused, joined, reverted int
	conflicts, tolerated              int
}

// Reclaim can turn a landing into a conflict. So it runs only at fixed steps, in a cluster in which no other test holds a cut.
func TestRandomTrees(t *testing.T) {
	useOwnCluster(t, "TINE_WAIT_reclaim=50ms")
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { growTree(t, seed) })
	}
}

func growTree(t *testing.T, seed uint64) {
	main := &model{site: newSite(t), state: state{current: map[place]*event{}}}
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), live: []*model{main}, trails: map[place]trail{}}
	release := shared.FinishReclaim(t)
	for step := 1; step <= *steps; step++ {
		m := w.live[w.rand.IntN(len(w.live))]
		switch n := w.rand.IntN(100); {
		case n < 45:
			w.write(m)
		case n < 58 && len(w.live) < 12:
			w.fork(m)
		case n < 85:
			w.merge(m)
		case n < 90:
			w.compare(m)
		case n < 93 || m == main:
			w.revert()
		default:
			w.check(m)
			w.discard(m)
		}
		if step%40 == 0 {
			release()
			release = shared.FinishReclaim(t)
			for _, m := range w.live {
				w.check(m)
			}
		}
	}
	require.NotZero(t, w.landed, "no merge landed")
	require.NotZero(t, w.refused, "no merge was refused")
	t.Logf("%d merges landed, which joined %d places; %d were refused and %d reverted; %d of %d conflicts were only tolerated",
		w.landed, w.joined, w.refused, w.reverted, w.tolerated, w.conflicts)
	require.Less(t, w.tolerated*5, w.conflicts, "too many conflicts were only tolerated")
}

func (w *world) check(m *model) { require.Equal(w.t, m.contents(), m.read(), "in %s", m.Name) }

func (m *model) descendsFrom(other *model) bool {
	return m.parent != nil && (m.parent == other || m.parent.descendsFrom(other))
}

// compare checks a diff against a branch that is not an ancestor.
func (w *world) compare(m *model) {
	other := w.live[w.rand.IntN(len(w.live))]
	if other == m || m.descendsFrom(other) {
		return
	}
	before, after, want := other.contents(), m.contents(), contents{}
	for p := range before {
		want[p] = "deleted"
	}
	for p, value := range after {
		switch before[p] {
		case value:
			delete(want, p)
		case "":
			want[p] = "added"
		default:
			want[p] = "modified"
		}
	}
	require.Equal(w.t, want, m.changes(other.site), "%s against %s", m.Name, other.Name)
}

// record adds an event in a branch to a place's trail, and reports whether that still has a reading.
func (w *world) record(m *model, p place, explain func() []holding) bool {
	e, was := &event{explain: explain}, m.current[p]
	w.trails[p] = append(w.trails[p], e)
	if !w.trails[p].read() {
		return false
	}
	m.current = maps.Clone(m.current)
	m.current[p] = e
	if now := e.holding().write; now != was.holding().write {
		w.t.Logf("%s writes %v %v", m.Name, p, now)
	}
	return true
}

// ruling is what may come of a merge or a revert at one place: an outcome for each thing that reclaim may have done, and first for nothing.
// It also returns the writes that the target receives.
type ruling func(place) ([]allowed, history)

// judge holds a reply, and what the target then shows, to a ruling. It returns the places in conflict.
func (w *world) judge(target *model, reply api.MergeReply, rule ruling) []place {
	contested, shown, before := target.contested(reply), target.read(), target.state
	require.Equal(w.t, len(contested) == 0, reply.Landed)
	require.Subset(w.t, slices.Collect(maps.Keys(w.trails)), contested)
	for p := range w.trails {
		conflict := slices.Contains(contested, p)
		expected, _ := rule(p)
		if conflict {
			w.conflicts++
			w.tolerated += min(1, len(expected[0].results))
		}
		fits := w.record(target, p, func() (fitting []holding) {
			outcomes, more := rule(p)
			was := before.at(p)
			for _, a := range outcomes {
				if !reply.Landed && (conflict && a.conflict || !conflict && a.results != nil) {
					return []holding{was}
				}
				for _, result := range a.results {
					if reply.Landed && result.value == shown[p] {
						fitting = append(fitting, holding{received: was.received.with(more)}.store(result))
					}
				}
			}
			return fitting
		})
		require.True(w.t, fits, "%v shows %q (conflict: %t), and the rule allows %+v", p, shown[p], conflict, expected)
	}
	require.Equal(w.t, target.contents(), shown, "in %s", target.Name)
	return contested
}

// revert tries to undo a merge. Any later write to what it changed is a conflict.
func (w *world) revert() {
	w.merges = slices.DeleteFunc(w.merges, func(m landedMerge) bool { return !slices.Contains(w.live, m.target) })
	if len(w.merges) == 0 {
		return
	}
	i := len(w.merges) - 1 - w.rand.IntN(min(3, len(w.merges)))
	undone := w.merges[i]
	target, now := undone.target, undone.target.state
	w.t.Logf("%s reverts merge %d, which brought others' work: %t", target.Name, undone.id, undone.foreign)
	shared.Relocate(w.t, target.Name)
	reply, err := shared.Client.Revert(w.t.Context(), api.RevertRequest{Merge: undone.id})
	if undone.foreign {
		require.ErrorIs(w.t, err, client.ErrUnsupported)
		w.check(target)
		w.merges = slices.Delete(w.merges, i, i+1)
		return
	}
	require.NoError(w.t, err)
	rule := func(p place) (outcomes []allowed, more history) {
		u := undoing{p, undone.before.at(p).write, undone.after.at(p).write, now.at(p).write, target.parent == nil}
		if u.before == u.merged {
			return []allowed{only(u.now)}, more
		}
		for _, line := range u.now.lines() {
			outcomes = append(outcomes, u.outcome(line))
		}
		return outcomes, more
	}
	if w.judge(target, reply, rule) == nil {
		w.merges = slices.Delete(w.merges, i, i+1)
		w.reverted++
	}
}

// write uses few keys and values, so that branches often collide and sometimes agree.
func (w *world) write(m *model) {
	p := place{stores[w.rand.IntN(len(stores))], fmt.Sprint("k", w.rand.IntN(6))}
	before, was, next := m.state, m.at(p).value, ""
	if was != "" && w.rand.IntN(4) == 0 {
		m.remove(p)
	} else {
		parts, i := partsOf(cmp.Or(was, valueFrom("a0", "b0"))), w.rand.IntN(2)
		parts[i] = fmt.Sprint(parts[i][:1], w.rand.IntN(4))
		next = valueFrom(parts...)
		m.put(p, next)
	}
	w.record(m, p, func() []holding { return []holding{before.at(p).store(before.at(p).edit(next))} })
}

func (w *world) fork(m *model) {
	start := m.cut()
	child := &model{site: m.fork(), state: start.state, parent: m, start: start}
	w.live = append(w.live, child)
	w.t.Logf("%s forks %s", m.Name, child.Name)
}

func (w *world) discard(m *model) {
	m.discard()
	w.live = slices.DeleteFunc(w.live, func(other *model) bool { return other == m })
	w.t.Logf("%s is discarded", m.Name)
}

// parted returns the state at which two lineages did.
func parted(a, b *model) state {
	var ours, theirs *instant
	for ; a != b && !b.descendsFrom(a); a = a.parent {
		ours = a.start
	}
	for ; b != a; b = b.parent {
		theirs = b.start
	}
	if ours == nil || theirs != nil && ours.instants[theirs] {
		return theirs.state
	}
	return ours.state
}

// merge tries a merge into any other branch, and so crosses histories. Half of those that are refused are then settled by choices.
func (w *world) merge(m *model) {
	target := w.live[max(0, w.rand.IntN(len(w.live)+2)-2)] // main more often
	if target == m {
		return
	}
	request := api.MergeRequest{Into: target.Name, Combine: w.rand.IntN(2) == 0, KeepSeconds: new(0.0)}
	var excluded api.Store
	var since state
	switch n := w.rand.IntN(10); {
	case n == 0:
		excluded = stores[w.rand.IntN(len(stores))]
		request.Exclude = []api.Exclusion{{Store: excluded, Name: m.area + map[api.Store]string{branch.Objects: "/"}[excluded]}}
	case n < 5 && m.parent != nil && m.parent.parent != nil && slices.Contains(w.live, m.parent):
		request.Since, since = m.parent.Name, m.start.state
	}
	source, before := m.cut(), target.state
	// Nothing here says whose work a Since leaves out, be it this merge's or that of one which the target has taken.
	var foreign, mayBeForeign bool
	for at := range source.instants {
		if !target.offered[at] && at.owner != target && !at.owner.descendsFrom(target) {
			mayBeForeign, foreign = true, foreign || !target.instants[at] && request.Since == ""
		}
	}
	if w.rand.IntN(2) == 0 && foreign == mayBeForeign {
		request.KeepSeconds = anHour
	}

	kept := []state{parted(m, target)}
	if request.Since != "" {
		kept = append(kept, since)
	}
	if last := target.took[m]; last != nil {
		kept = append(kept, last.state)
	}
	rule := func(choices map[place]branch.Side) ruling {
		return func(p place) (outcomes []allowed, more history) {
			ours, theirs := source.at(p), before.at(p)
			if request.Since == "" {
				more = ours.received
			}
			had := theirs.received.with(since.at(p).received)
			if p.store == excluded || had[ours.write] || had[ours.origin()] {
				return []allowed{only(theirs.write)}, more
			}
			whole := meeting{place: p, ours: ours.write, theirs: theirs.write, since: since.at(p).write, combine: request.Combine}
			for _, at := range kept {
				whole.kept = append(whole.kept, at.at(p).write)
			}
			for _, reading := range whole.readings() {
				if take, chosen := choices[p]; chosen {
					outcomes = append(outcomes, only(reading.choose(take)))
				} else {
					outcomes = append(outcomes, reading.outcome())
				}
			}
			return outcomes, more
		}
	}
	w.t.Logf("%s merges into %s, since %q, without %q, combining %t", m.Name, target.Name, request.Since, excluded, request.Combine)
	reply := m.merge(request)
	if contested := w.judge(target, reply, rule(nil)); contested != nil {
		w.refused++
		if w.rand.IntN(2) == 0 {
			w.t.Logf("and is refused")
			return
		}
		choices := map[place]branch.Side{}
		for i, p := range contested {
			take := []branch.Side{branch.Ours, branch.Theirs}[w.rand.IntN(2)]
			choices[p] = take
			request.Choices = append(request.Choices, api.Choice{Conflict: reply.Conflicts[i].ID, Take: take})
			w.t.Logf("and takes %s at %v", take, p)
		}
		reply = m.merge(request)
		if w.judge(target, reply, rule(choices)) != nil {
			return
		}
	}
	w.t.Logf("as merge %d", reply.ID)
	w.landed, w.joined = w.landed+1, w.joined+len(reply.Joined)
	target.instants, target.took = union(target.instants, source.instants), map[*model]*instant{m: source}
	if request.Since == "" {
		target.offered = union(target.offered, source.offered)
	}
	if request.KeepSeconds == anHour {
		w.merges = append(w.merges, landedMerge{reply.ID, target, before, target.state, foreign})
	}
}
