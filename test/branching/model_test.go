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

// write is one write of one place. An empty value is a deletion.
type write struct {
	value string
	place place
	after map[*write]bool // what its writer had seen
	entry int             // the row that it also added to a table without a key, if any
	// Main keeps the origin of only its latest merged row of a key. A fork's older one may then count as main's own write.
	landedOnMain, blurred bool
}

// model is a branch the slow way: a full copy of its contents, and every write that its history holds.
type model struct {
	*site
	parent  *model
	current map[place]*write
	seen    map[*write]bool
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

// threeWay returns the writes that a merge would bring to target, and the places in conflict.
func (m *model) threeWay(target *model) (landing map[place]*write, conflicts []place) {
	landing = map[place]*write{}
	for p, ours := range m.current {
		switch theirs := target.current[p]; {
		case target.seen[ours]:
		case theirs == nil || m.seen[theirs]:
			landing[p] = ours
		case p.store == branch.Rows || ours.value != theirs.value:
			conflicts = append(conflicts, p)
		}
	}
	return landing, conflicts
}

// onlyTouched reports whether a write gives a file the contents of a latest write that both branches have seen.
func (m *model) onlyTouched(other *model, w *write) bool {
	var common []*write
	for seen := range m.seen {
		if seen.place == w.place && other.seen[seen] {
			common = append(common, seen)
		}
	}
	return w.place.store == branch.Files && w.value != "" && slices.ContainsFunc(common, func(base *write) bool {
		return base.value == w.value && !slices.ContainsFunc(common, func(later *write) bool { return later.after[base] })
	})
}

// landedMerge is what a merge wrote, and what that replaced.
type landedMerge struct {
	id              uint64
	wrote, replaced map[place]*write
}

// world is one seed's tree of branches.
type world struct {
	t    *testing.T
	rand *rand.Rand
	live []*model // main first

	// A world either reverts merges, or keeps a table without a key.
	reverts bool
	entries int
	merges  []landedMerge // into main, not reverted

	landed, refused int
}

func TestRandomTrees(t *testing.T) {
	var running sync.WaitGroup
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		running.Go(func() { t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { growTree(t, seed) }) })
	}
	running.Wait()
}

func growTree(t *testing.T, seed uint64) {
	main := &model{site: newSite(t), current: map[place]*write{}, seen: map[*write]bool{}}
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), live: []*model{main}, reverts: seed%2 == 0}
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
	for p, wrote := range undone.wrote {
		before, now := cmp.Or(undone.replaced[p], &write{}).value, main.current[p]
		switch {
		case p.store == branch.Rows && before == "" && wrote.value == "": // it changed no row
		case now != wrote && p.store == branch.Files && before != "" && before == wrote.value: // it changed only the file's times
		case now == wrote, p.store == branch.Files && now.value != "" && now.value == wrote.value:
			restored[p] = &write{value: before, place: p, after: maps.Clone(main.seen)}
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
			main.current[p], main.seen[restoring] = restoring, true
		}
	}
	w.check(main)
}

// write uses few keys and values, so that branches often collide and sometimes agree.
func (w *world) write(m *model) {
	p := place{stores[w.rand.IntN(len(stores))], fmt.Sprint("k", w.rand.IntN(6))}
	next := &write{place: p, after: maps.Clone(m.seen)}
	if m.contents()[p] != "" && w.rand.IntN(3) == 0 {
		m.remove(p)
	} else {
		next.value = fmt.Sprint("v", w.rand.IntN(4))
		m.put(p, next.value)
	}
	if !w.reverts {
		w.entries++
		next.entry = w.entries
		m.exec("INSERT INTO %s_trail VALUES ($1)", next.entry)
	}
	m.current[p], m.seen[next] = next, true
	w.t.Logf("%s writes %v %q", m.Name, p, next.value)
}

func (w *world) fork(m *model) {
	child := &model{m.fork(), m, maps.Clone(m.current), maps.Clone(m.seen)}
	w.live = append(w.live, child)
	w.t.Logf("%s forks %s", m.Name, child.Name)
}

func (w *world) discard(m *model) {
	m.discard()
	w.live = slices.DeleteFunc(w.live, func(other *model) bool { return other == m })
	w.t.Logf("%s is discarded", m.Name)
}

// merge tries a merge into any other branch, and so crosses histories. Half of those that are refused are then settled by choices.
func (w *world) merge(m *model) {
	target := w.live[max(0, w.rand.IntN(len(w.live)+2)-2)] // main more often
	if target == m {
		return
	}
	landing, conflicts := m.threeWay(target)
	w.t.Logf("%s merges into %s, conflicts %v", m.Name, target.Name, conflicts)

	request := api.MergeRequest{Into: target.Name}
	kept := w.reverts && target.parent == nil
	if kept {
		request.KeepSeconds = anHour
	}
	reply := m.merge(request)
	doubtful := w.doubtful(m, target)
	for _, p := range m.contested(reply) {
		if slices.Contains(doubtful, p) && !slices.Contains(conflicts, p) {
			conflicts = append(conflicts, p)
			delete(landing, p)
		}
	}
	var touched []place // a criss-cross may leave these in conflict, so the reply says which are not
	conflicts = slices.DeleteFunc(conflicts, func(p place) bool {
		settled := !slices.Contains(m.contested(reply), p) && (m.onlyTouched(target, m.current[p]) || m.onlyTouched(target, target.current[p]))
		if settled {
			touched = append(touched, p)
		}
		return settled
	})
	require.ElementsMatch(w.t, conflicts, m.contested(reply))
	require.Equal(w.t, len(conflicts) == 0, reply.Landed)
	if !reply.Landed {
		w.refused++
		if w.check(target); w.rand.IntN(2) == 0 {
			return
		}
		for _, conflict := range reply.Conflicts {
			choice := api.Choice{Conflict: conflict.ID, Take: branch.Theirs}
			if p := m.placeOf(conflict.Store, conflict.Key); w.rand.IntN(2) == 0 {
				choice.Take, landing[p] = branch.Ours, m.current[p]
			}
			request.Choices = append(request.Choices, choice)
		}
		w.t.Logf("and takes %v", request.Choices)
		reply = m.merge(request)
		require.True(w.t, reply.Landed)
	}
	for _, p := range touched {
		ours := m.current[p]
		if m.onlyTouched(target, target.current[p]) && (!m.onlyTouched(target, ours) || target.read()[p] == ours.value) {
			landing[p] = ours
		}
	}
	if kept {
		w.merges = append(w.merges, landedMerge{reply.ID, landing, maps.Clone(target.current)})
	}
	w.landed++
	for _, p := range doubtful { // such a row may land again, but only over a write that its source has seen
		if ours, theirs := m.current[p], target.current[p]; ours.blurred && m.seen[theirs] && landing[p] == nil && !slices.Contains(conflicts, p) {
			theirs.blurred = true
			if target.read()[p] != theirs.value {
				landing[p] = ours
			}
		}
	}
	for _, landed := range landing {
		landed.landedOnMain = landed.landedOnMain || target.parent == nil
	}
	maps.Copy(target.current, landing)
	maps.Copy(target.seen, m.seen)
	w.check(target)
}

// doubtful returns the rows at which a merge into a branch may meet a write whose origin main has forgotten.
func (w *world) doubtful(source, target *model) (places []place) {
	for p, ours := range source.current {
		theirs := target.current[p]
		if p.store != branch.Rows || theirs == nil || target.parent == nil {
			continue
		}
		for _, side := range []*write{ours, theirs} {
			side.blurred = side.blurred || side.landedOnMain && w.live[0].current[p] != side
		}
		if ours.blurred || theirs.blurred {
			places = append(places, p)
		}
	}
	return places
}
