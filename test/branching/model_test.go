package branching_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestRandomTrees")
	seeds     = flag.Uint64("seeds", 4, "the number of seeds, which run side by side")
	steps     = flag.Int("steps", 400, "the number of steps for each seed")
)

// model is a branch the slow way.
type model struct {
	*site
	*state
	parent *model
	start  *state // what it inherited, until it takes a merge

	inherited []*state // each ancestor, at its fork

	discarded bool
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

// landedMerge is what a merge wrote, and what that replaced.
type landedMerge struct {
	id              uint64
	wrote, replaced map[place]*write
	marks           map[place]mark     // where it changed nothing
	choices         map[place][]choice // of what it replaced
}

// world is one seed's tree of branches.
type world struct {
	t    *testing.T
	rand *rand.Rand
	live []*model // main first

	// A world either reverts merges, or keeps a table without a key.
	reverts bool
	entries int
	merges  []landedMerge   // into main, not reverted
	brought map[*write]bool // by those

	crowded bool // other seeds are running
	excused bool // a refusal has been put down to their choices

	landed, refused, joined int
}

func TestRandomTrees(t *testing.T) {
	var running sync.WaitGroup
	excused := make([]bool, *seeds)
	for i := range *seeds {
		seed := *firstSeed + i
		running.Go(func() {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { excused[i] = growTree(t, seed, *seeds > 1) })
		})
	}
	running.Wait()
	for i := range *seeds {
		if seed := *firstSeed + i; excused[i] { // so it must do without that excuse
			t.Run(fmt.Sprint("seed=", seed, ",alone"), func(t *testing.T) { growTree(t, seed, false) })
		}
	}
}

func growTree(t *testing.T, seed uint64, crowded bool) (excused bool) {
	main := &model{site: newSite(t), state: &state{current: map[place]*write{}, seen: map[*write]bool{}, unseen: map[*write]bool{}, holds: map[*state]bool{}}}
	main.left, main.alone, main.owner = map[leaving]bool{}, map[*write]*state{}, main
	main.overruled, main.choices = map[overruling]bool{}, map[place][]choice{}
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), live: []*model{main}, reverts: seed%2 == 0, brought: map[*write]bool{}, crowded: crowded}
	main.exec("CREATE TABLE %s_trail (entry int)")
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
	t.Logf("%d merges landed, which joined %d places; %d were refused", w.landed, w.joined, w.refused)
	return w.excused
}

func (w *world) check(m *model) {
	require.Equal(w.t, m.contents(), m.read(), "in %s", m.Name)
	want := []int{}
	for seen := range m.seen {
		if seen.entry != 0 {
			want = append(want, seen.entry)
		}
	}
	slices.Sort(want)
	rows, _ := m.sql.Query(w.t.Context(), "SELECT entry FROM "+m.area+"_trail ORDER BY 1")
	entries, err := pgx.CollectRows(rows, pgx.RowTo[int])
	require.NoError(w.t, err)
	require.Equal(w.t, want, entries, "in %s", m.Name)
}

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

// revert tries to undo one of main's merges. Any later write to what it changed is a conflict.
func (w *world) revert() {
	if len(w.merges) == 0 {
		return
	}
	i, main := w.rand.IntN(len(w.merges)), w.live[0]
	undone := w.merges[i]
	var conflicts []place
	restored := map[place]*write{}
	refused := main.contested(revert(w.t, api.RevertRequest{Merge: undone.id, DryRun: true}))
	for p, wrote := range undone.wrote {
		before, now := valueOf(undone.replaced[p]), main.current[p]
		surely, perhaps := main.spares(p, wrote)
		switch {
		case p.store == branch.Rows && before == "" && wrote.value == "": // it changed no row
		case now != wrote && !surely && p.store == branch.Files && before != "" && before == wrote.value: // it changed only the file's times
		case now == wrote, surely, perhaps && !slices.Contains(refused, p), p.store == branch.Files && now.value != "" && now.value == wrote.value && !w.brought[now]:
			restored[p] = &write{value: before, place: p}
		case p.store == branch.Rows || now.value != before:
			conflicts = append(conflicts, p)
		}
	}
	w.t.Logf("merge %d is reverted, conflicts %v", undone.id, conflicts)
	reply := revert(w.t, api.RevertRequest{Merge: undone.id})
	require.ElementsMatch(w.t, conflicts, main.contested(reply))
	if reply.Landed {
		w.merges = slices.Delete(w.merges, i, i+1)
		for p, restoring := range restored {
			main.current[p], main.seen[restoring], main.choices[p] = restoring, true, nil
		}
		for p, k := range undone.marks {
			if was := undone.replaced[p]; p.store != branch.Rows && main.current[p] == k.write {
				restoring, earlier := &write{value: valueOf(was), place: p}, state{choices: undone.choices}
				main.current[p], main.seen[restoring], main.choices[p] = restoring, true, earlier.chain(p, choice{kept: was, stayed: true, by: main})
			}
		}
	}
	w.check(main)
}

// write uses few keys and values, so that branches often collide and sometimes agree.
func (w *world) write(m *model) {
	p := place{stores[w.rand.IntN(len(stores))], fmt.Sprint("k", w.rand.IntN(6))}
	next, was := &write{place: p, inherited: m.inherited}, m.contents()[p]
	if was != "" && w.rand.IntN(4) == 0 {
		m.remove(p)
	} else {
		parts, i := partsOf(cmp.Or(was, valueFrom("a0", "b0"))), w.rand.IntN(2)
		parts[i] = fmt.Sprint(parts[i][:1], w.rand.IntN(4))
		next.value = valueFrom(parts...)
		m.put(p, next.value)
	}
	if !w.reverts {
		w.entries++
		next.entry = w.entries
		m.exec("INSERT INTO %s_trail VALUES ($1)", next.entry)
	}
	m.current[p], m.seen[next], m.choices[p] = next, true, nil
	w.t.Logf("%s writes %v %q", m.Name, p, next.value)
}

func (w *world) fork(m *model) {
	start := m.cut()
	child := &model{site: m.fork(), state: start.clone(), parent: m, start: start, inherited: append([]*state{start}, m.inherited...)}
	child.owner, w.live = child, append(w.live, child)
	w.t.Logf("%s forks %s", m.Name, child.Name)
}

func (w *world) discard(m *model) {
	m.discard()
	m.discarded = true
	w.live = slices.DeleteFunc(w.live, func(other *model) bool { return other == m })
	w.t.Logf("%s is discarded", m.Name)
}

// merge tries a merge into any other branch, and so crosses histories. Half of those that are refused are then settled by choices.
func (w *world) merge(m *model) {
	target := w.live[max(0, w.rand.IntN(len(w.live)+2)-2)] // main more often
	if target == m {
		return
	}
	request := api.MergeRequest{Into: target.Name}
	request.Combine = w.rand.IntN(2) == 0
	rules := merging{ours: m.state, theirs: target.state, since: &state{}, combine: request.Combine, marks: map[place]mark{}}
	switch n := w.rand.IntN(10); {
	case n == 0:
		rules.excluded = stores[w.rand.IntN(len(stores))]
		request.Exclude = []api.Exclusion{{Store: rules.excluded, Name: m.area + map[api.Store]string{branch.Objects: "/"}[rules.excluded]}}
	case n < 5 && m.start != nil && m.parent.parent != nil && slices.Contains(w.live, m.parent):
		request.Since, rules.since = m.parent.Name, m.start
	}
	kept := w.reverts && target.parent == nil
	if kept {
		request.KeepSeconds = anHour
	}
	landing, conflicts := rules.outcome()
	w.t.Logf("%s merges into %s, since %q, without %q, combining %t, conflicts %v", m.Name, target.Name, request.Since, rules.excluded, request.Combine, conflicts)

	reply := m.merge(request)
	if rules.doubtful(w.crowded) && len(m.contested(reply)) > len(conflicts) {
		w.excused = w.excused || !rules.doubtful(false)
		rules.cautious = true
		landing, conflicts = rules.outcome()
	}
	require.ElementsMatch(w.t, conflicts, m.contested(reply), "%s", reply.Conflicts)
	require.Equal(w.t, len(conflicts) == 0, reply.Landed)
	if !reply.Landed {
		w.refused++
		w.check(target)
		if w.rand.IntN(2) == 0 {
			return
		}
		for _, conflict := range reply.Conflicts {
			choice := api.Choice{Conflict: conflict.ID, Take: branch.Theirs}
			p := m.placeOf(conflict.Store, conflict.Key)
			if w.rand.IntN(2) == 0 {
				choice.Take, landing[p] = branch.Ours, m.current[p]
			}
			rules.choose(p, choice.Take)
			request.Choices, rules.overruled = append(request.Choices, choice), rules.overruled || choice.Take == branch.Theirs
		}
		w.t.Logf("and takes %v", request.Choices)
		reply, rules.chosen = m.merge(request), true
		require.True(w.t, reply.Landed, "%s", reply.Conflicts)
	}
	if kept {
		wrote, marks := maps.Clone(landing), maps.Clone(rules.marks)
		for p, k := range rules.marks {
			w.brought[k.write] = k.write == m.current[p]
			if landing[p] != nil {
				wrote[p] = k.write
				delete(marks, p)
			}
		}
		w.merges = append(w.merges, landedMerge{reply.ID, wrote, maps.Clone(target.current), marks, maps.Clone(target.choices)})
		for p, landed := range landing {
			w.brought[landed] = landed == m.current[p]
		}
	}
	w.landed++
	w.joined += len(reply.Joined)
	rules.land(landing)
	target.start = nil
	w.check(target)
}
