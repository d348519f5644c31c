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
	"github.com/tinedb/tine/internal/branch"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestRandomTrees")
	seeds     = flag.Uint64("seeds", 4, "the number of seeds")
	steps     = flag.Int("steps", 400, "the number of steps for each seed")
)

// state is a branch at one time. Its sets are never changed in place.
type state struct {
	current  map[place]*write
	received history // which no merge offers again
	// These say whose work a merge brings.
	instants, offered map[*instant]bool // that have had a part in it, and that are as received
}

func (s state) at(p place) *write { return cmp.Or(s.current[p], never) }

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

func (m *model) store(p place, w *write) {
	if w != m.at(p) {
		m.current, m.received = maps.Clone(m.current), m.received.with(history{w: true})
		m.current[p] = w
		m.t.Logf("%s writes %v %v", m.Name, p, w)
	}
}

func (m *model) contents() contents {
	all := contents{}
	for p, w := range m.current {
		if w.value != "" {
			all[p] = w.value
		}
	}
	return all
}

// landedMerge is one that can be reverted.
type landedMerge struct {
	id            uint64
	target        *model
	before, after state
	forgets       bool
}

// world is one seed's tree of branches.
type world struct {
	t      *testing.T
	rand   *rand.Rand
	live   []*model // main first
	merges []landedMerge

	landed, refused, joined, reverted int
	conflicts, tolerated              int
}

// Seeds take turns, since a branch that reverts a refresh would give back the others' writes too.
func TestRandomTrees(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { growTree(t, seed) })
	}
}

func growTree(t *testing.T, seed uint64) {
	main := &model{site: newSite(t), state: state{current: map[place]*write{}}}
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), live: []*model{main}}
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
		if step%200 == 0 {
			shared.AwaitPruning(t)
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

// judge holds a reply to what is allowed at each place, and returns those in conflict.
func (w *world) judge(target *model, reply api.MergeReply, outcomes map[place]allowed) []place {
	contested := target.contested(reply)
	require.Equal(w.t, len(contested) == 0, reply.Landed)
	for i, p := range contested {
		require.True(w.t, outcomes[p].conflict, "%v is no conflict: %s", p, reply.Conflicts[i].Detail)
		w.conflicts, w.tolerated = w.conflicts+1, w.tolerated+min(1, len(outcomes[p].results))
	}
	for p, a := range outcomes {
		require.True(w.t, a.results != nil || slices.Contains(contested, p), "%v is a conflict", p)
	}
	if !reply.Landed {
		w.check(target)
	}
	return contested
}

// land gives the target, at each place, the first allowed version that has the value which it shows.
func (w *world) land(target *model, outcomes map[place]allowed) {
	shown := target.read()
	for p, a := range outcomes {
		i := slices.IndexFunc(a.results, func(result *write) bool { return result.value == shown[p] })
		require.GreaterOrEqual(w.t, i, 0, "%v shows %q, and may be only %v", p, shown[p], a.results)
		target.store(p, a.results[i])
	}
	require.Equal(w.t, target.contents(), shown, "in %s", target.Name)
}

// revert tries to undo a merge. Any later write to what it changed is a conflict.
func (w *world) revert() {
	w.merges = slices.DeleteFunc(w.merges, func(m landedMerge) bool { return !slices.Contains(w.live, m.target) })
	if len(w.merges) == 0 {
		return
	}
	i := len(w.merges) - 1 - w.rand.IntN(min(3, len(w.merges)))
	undone, outcomes := w.merges[i], map[place]allowed{}
	target := undone.target
	for p, merged := range undone.after.current {
		if before := undone.before.at(p); before != merged {
			outcomes[p] = undoing{p, before, merged, target.at(p), target.parent == nil, undone.forgets}.outcome()
		}
	}
	w.t.Logf("%s reverts merge %d, forgetting it: %t", target.Name, undone.id, undone.forgets)
	if w.judge(target, revert(w.t, api.RevertRequest{Merge: undone.id}), outcomes) == nil {
		w.merges = slices.Delete(w.merges, i, i+1)
		w.reverted++
		w.land(target, outcomes)
	}
}

// write uses few keys and values, so that branches often collide and sometimes agree.
func (w *world) write(m *model) {
	p := place{stores[w.rand.IntN(len(stores))], fmt.Sprint("k", w.rand.IntN(6))}
	next, was := newWrite("", m.at(p).history), m.at(p).value
	if was != "" && w.rand.IntN(4) == 0 {
		m.remove(p)
	} else {
		parts, i := partsOf(cmp.Or(was, valueFrom("a0", "b0"))), w.rand.IntN(2)
		parts[i] = fmt.Sprint(parts[i][:1], w.rand.IntN(4))
		next.value = valueFrom(parts...)
		m.put(p, next.value)
	}
	m.store(p, next)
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
	// A revert gives back other branches' work, and overrules descendants'. What it does with both depends on reclaim.
	kinds := map[bool]bool{}
	for at := range source.instants {
		if !target.offered[at] && at.owner != target {
			kinds[at.owner.descendsFrom(target)] = true
		}
	}
	if w.rand.IntN(2) == 0 && len(kinds) == 1 {
		request.KeepSeconds = anHour
	}

	meetings, outcomes := map[place]meeting{}, map[place]allowed{}
	for p, ours := range m.current {
		if received := target.received.with(since.received); p.store != excluded && !received[ours] {
			kept := []*write{parted(m, target).at(p)}
			if request.Since != "" {
				kept = append(kept, since.at(p))
			}
			if last := target.took[m]; last != nil {
				kept = append(kept, last.at(p))
			}
			meetings[p] = meeting{p, ours, target.at(p), since.at(p), request.Combine, kept}
			switch a, origin := meetings[p].outcome(), ours.origin(); {
			case received[origin] && meetings[p].isBlurred(): // it may be offered as a choice
				outcomes[p] = allowed{true, append([]*write{target.at(p)}, a.results...)}
			case received[origin]:
			case origin.stayed && !origin.chosen && received[origin.copies.origin()]: // it landed as a plain copy, if reclaim hid that the values were one
				outcomes[p] = allowed{a.conflict, append(a.results, target.at(p))}
			default:
				outcomes[p] = a
			}
		}
	}
	w.t.Logf("%s merges into %s, since %q, without %q, combining %t", m.Name, target.Name, request.Since, excluded, request.Combine)
	reply := m.merge(request)
	if contested := w.judge(target, reply, outcomes); contested != nil {
		w.refused++
		if w.rand.IntN(2) == 0 {
			w.t.Logf("and is refused")
			return
		}
		for i, p := range contested {
			take := []branch.Side{branch.Ours, branch.Theirs}[w.rand.IntN(2)]
			request.Choices, outcomes[p] = append(request.Choices, api.Choice{Conflict: reply.Conflicts[i].ID, Take: take}), allowed{results: []*write{meetings[p].choose(take)}}
			w.t.Logf("and takes %s at %v", take, p)
		}
		reply = m.merge(request)
		if w.judge(target, reply, outcomes) != nil {
			return
		}
	}
	w.t.Logf("as merge %d", reply.ID)
	w.landed, w.joined = w.landed+1, w.joined+len(reply.Joined)
	w.land(target, outcomes)
	target.instants, target.took = union(target.instants, source.instants), map[*model]*instant{m: source}
	if request.Since == "" {
		target.received, target.offered = target.received.with(source.received), union(target.offered, source.offered)
	}
	if request.KeepSeconds == anHour {
		w.merges = append(w.merges, landedMerge{reply.ID, target, before, target.state, kinds[false]})
	}
}
