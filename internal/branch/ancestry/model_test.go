package ancestry

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tinedb/tine/internal/branch"
)

// history is every write from which a version descends, with nothing ever pruned.
type history map[*write]bool

// write is a change: what it added to the sum of the rest of its history.
type write struct {
	change  value
	history history
	copies  *write // if no merge chose or joined, the write whose value it brought
	keeps   *write // if one chose, the write whose value it kept
	writer  branch.ID
}

func (h history) with(other history) history {
	both := history{}
	maps.Copy(both, h)
	maps.Copy(both, other)
	return both
}

func (h history) without(other history) history {
	rest := h.with(nil)
	maps.DeleteFunc(rest, func(w *write, _ bool) bool { return other[w] })
	return rest
}

func (h history) sum() value {
	sum := value{}
	for w := range h {
		sum = sum.plus(w.change, 1)
	}
	return sum
}

// first returns the write that one was copied from, however often.
func (w *write) first() *write {
	for w.copies != nil {
		w = w.copies
	}
	return w
}

// model holds a world to the invariants in the package's comment. It knows no ranges, records or pruning.
type model struct {
	*world
	t       *rapid.T
	keyless bool
	numbers []int             // of the current step
	writes  map[uint64]*write // by stamp
	merges  []landed
	// received are the receipts of each branch, and of each cut: the writes that whole merges have offered, whatever became of them.
	received map[any]history
	declined bool // some merge has left the key out, or has been forgotten
	counts   map[string]int
}

type landed struct{ before, after *instant }

var never = &write{}

func (m *model) shown(at *instant) *write {
	for ; at != nil; at = at.parent {
		if stamp := at.layer.Latest.Stamp; stamp != 0 {
			return m.writes[stamp]
		}
	}
	return never
}

func (m *model) cut(f *fork) *instant {
	at := m.world.cut(f)
	m.received[at] = m.received[f]
	return at
}

// store returns the change that a new write makes to its history.
func (m *model) store(f *fork, v value, record *Record, past history, copies *write) value {
	w := &write{change: v.plus(past.sum(), -1), copies: copies, writer: f.id}
	w.history = past.with(history{w: true})
	m.world.store(f, v, record)
	m.writes[f.now.layer.Latest.Stamp], m.received[f] = w, m.received[f].with(history{w: true})
	return w.change
}

// pick uses the step's next number. Any number fits any list, so that a history stays valid as it shrinks.
func pick[T any](m *model, from []T) T {
	n := m.numbers[0]
	m.numbers = m.numbers[1:]
	return from[n%len(from)]
}

func (m *model) live() []*fork {
	return slices.DeleteFunc(slices.Clone(m.branches), func(f *fork) bool { return f.discarded })
}

func (m *model) write() { m.writeIn(pick(m, m.live())) }

func (m *model) writeIn(f *fork) {
	change := value{fmt.Sprint(m.clock): 1}
	if !m.keyless && pick(m, []bool{false, false, true}) { // as any other branch may
		change = value{"the same": 1}.plus(f.now.value, -1)
	} else if m.keyless {
		change = value{"copies": pick(m, []int{1, -1})}
	}
	m.store(f, f.now.value.plus(change, 1), nil, m.shown(&f.now).history, nil)
	m.t.Logf("%d writes %v", f.id, change)
}

func (m *model) forkFrom(at *instant) *fork {
	f := m.add(at)
	m.received[f] = m.received[at]
	m.t.Logf("%d is forked from %v", f.id, at)
	return f
}

func (m *model) fork() {
	if len(m.live()) < 6 {
		m.forkFrom(m.cut(pick(m, m.live())))
	}
}

func (m *model) discard(f *fork) {
	if f.id != branch.Main {
		m.t.Logf("%d is discarded", f.id)
		m.world.discard(f)
	}
}

func (m *model) release() {
	f := pick(m, m.branches)
	m.world.release(f, pick(m, []int{1, 4, 100}))
	m.t.Logf("%d keeps only %v", f.id, f.cuts)
}

// earlier returns the kept cuts in an instant's lineage.
func earlier(at *instant) (cuts []*instant) {
	for ; at != nil; at = at.parent {
		for _, cut := range at.of.cuts {
			if cut.time <= at.time {
				cuts = append(cuts, cut)
			}
		}
	}
	return cuts
}

// reset moves a name to a fork of a snapshot. To the rule, that is a new branch.
func (m *model) reset() {
	if f := pick(m, m.live()); f.id != branch.Main {
		m.forkFrom(pick(m, earlier(m.look(f))))
		m.discard(f)
	}
}

// rebase moves it to a fork of main that has taken the branch.
func (m *model) rebase() {
	if f := pick(m, m.live()); f.id != branch.Main {
		m.mergeInto(m.cut(f), m.forkFrom(m.cut(m.branches[0])), nil)
		m.discard(f)
	}
}

func (m *model) merge() {
	from, target := pick(m, m.live()), pick(m, m.live())
	if from == target {
		return
	}
	source := m.cut(from)
	var since *instant
	switch pick(m, []string{"whole", "whole", "whole", "snapshot", "since"}) {
	case "snapshot":
		source = pick(m, from.cuts)
	case "since":
		since = pick(m, earlier(source))
	}
	m.mergeInto(source, target, since)
}

func (m *model) mergeInto(source *instant, target *fork, since *instant) {
	before := m.cut(target)
	rule := m.world.merge(source, before, since)
	ours, theirs, under := m.shown(source), m.shown(before), m.shown(since)
	verdict, offered := rule.Verdict(), ours.history.without(theirs.history).without(under.history)
	m.t.Logf("%v into %d, since %v: %v", source, target.id, since, verdict)
	m.counts[verdict.String()]++

	// There is no conflict unless both sides have changed the key, or the source has built on what is left out.
	if len(offered) == 0 {
		require.Equal(m.t, Skip, verdict, "nothing is offered")
	} else if len(theirs.first().history.without(ours.history))+len(under.first().history.without(theirs.history)) == 0 {
		require.NotEqual(m.t, Conflict, verdict, "only the source has changed the key")
	} else if m.givesWay(theirs.first(), ours) && len(under.first().history.without(theirs.history)) == 0 {
		require.NotEqual(m.t, Conflict, verdict, "a choice stands in the way of an edit of what it kept")
		m.counts["gave way"]++
	}

	how := pick(m, []string{"join", "join", "ours", "theirs", "refuse", "exclude"})
	withheld := m.received[target][ours.first()]
	if withheld && !m.declined {
		require.Contains(m.t, []Verdict{Skip, Note}, verdict, "a receipt has withheld a change")
	}
	if m.keyless && how != "exclude" {
		how = "join"
	}
	both := ours.history.with(theirs.history)
	switch {
	case how == "exclude" || withheld:
		m.declined = m.declined || !withheld
	case verdict == Skip, verdict == Note:
		if !maps.Equal(source.value, before.value) { // else two choices may have taken one change away
			require.Empty(m.t, offered.sum(), "a change was skipped")
		}
		if verdict == Note {
			m.store(target, before.value, new(rule.Noted()), both, nil)
		}
	case verdict == Land:
		require.Empty(m.t, under.history.without(theirs.history).sum(), "a change that is left out has landed")
		copies := ours
		if rule.Landed().Copies[0].Chosen {
			copies = nil
		}
		require.Empty(m.t, m.store(target, source.value, new(rule.Landed()), both, copies), "landing has lost a change")
	case !m.keyless && how == "refuse" && maps.Equal(source.value, before.value):
		m.store(target, before.value, new(rule.Equal()), theirs.history.with(m.arriving(rule, offered, ours)), nil)
		m.counts["equal"]++
	case how == "ours":
		m.store(target, source.value, new(rule.Ours()), both, nil)
		m.shown(&target.now).keeps = ours
	case how == "theirs":
		m.store(target, before.value, new(rule.Theirs()), theirs.history.with(m.arriving(rule, offered, ours)), nil)
		m.shown(&target.now).keeps = theirs
	case how == "join" && m.base(rule) != nil:
		joined := before.value.plus(source.value, 1).plus(m.base(rule).value, -1)
		change := m.store(target, joined, new(rule.Joined()), theirs.history.with(m.arriving(rule, offered, ours)), nil)
		require.Empty(m.t, change, "the join has lost a change, or made one twice")
		m.counts["joined"]++
	default:
		if how == "join" {
			shared := ours.history.without(offered)
			if rule.undoesSince() {
				shared = ours.history.without(ours.history.without(theirs.history))
			}
			require.False(m.t, slices.ContainsFunc(m.kept(), func(at *instant) bool { return maps.Equal(m.shown(at).history, shared) }), "a base was missed")
		}
		return
	}
	if how != "exclude" && !withheld {
		require.Equal(m.t, Skip, m.world.merge(source, m.look(target), since).Verdict(), "the same merge has something to do again")
	}
	m.t.Logf("which goes ahead (%s, withheld %t), giving %v", how, withheld, target.now.value)
	m.writers.Merged(source.lineage(), target.id)
	if since == nil {
		m.received[target] = m.received[target].with(m.received[source])
	}
	if m.shown(&target.now) != theirs {
		m.merges = append(m.merges, landed{before, m.cut(target)})
	}
}

// givesWay reports whether a write is a choice that must give way to an edit. Reclaim may end that, once the writer of what it kept is gone, or is main.
func (m *model) givesWay(choice, edit *write) bool {
	kept := choice.keeps
	if kept == nil || kept.writer == branch.Main || m.fate(cmp.Or(kept.writer, choice.writer)) != branch.Readable {
		return false
	}
	return maps.Equal(choice.history.without(edit.history), choice.history.without(kept.history))
}

// arriving returns the writes that a join or a choice of theirs adds. If the target has the value that Since holds, nothing is left out.
func (*model) arriving(rule Merge, offered history, ours *write) history {
	if rule.leftOut() == nil {
		return ours.history
	}
	return offered
}

func (m *model) revert() {
	m.merges = slices.DeleteFunc(m.merges, func(l landed) bool { return l.before.of.discarded || !slices.Contains(l.before.of.cuts, l.before) })
	if len(m.merges) == 0 {
		return
	}
	undone := pick(m, m.merges)
	f := undone.before.of
	before := m.cut(f)
	now := m.shown(before)
	rule := Revert{Before: m.version(undone.before), Merged: m.version(undone.after), Now: m.version(before), After: before.layer.Latest}
	if now == m.shown(undone.after) {
		require.False(m.t, rule.Conflicts(), "nothing has written the key")
	} else if !rule.Conflicts() {
		require.Equal(m.t, undone.after.value.plus(nil, 0), before.value.plus(nil, 0), "a later write is overwritten")
	}
	forgets := f.id != branch.Main && pick(m, []bool{false, true}) // and it takes ours, if there is a conflict
	m.t.Logf("%d reverts its merge at %d, forgetting it: %t", f.id, undone.before.time, forgets)
	if !forgets && now == m.shown(undone.after) && maps.Equal(undone.before.value, before.value) {
		m.store(f, before.value, new(rule.Unchanged()), now.history.with(m.shown(undone.before).history), nil)
	} else if forgets {
		m.store(f, undone.before.value, new(givenBack(rule)), m.shown(undone.before).history, nil)
		m.writers.Forgot(f.id)
		m.declined = true
	} else {
		m.store(f, undone.before.value, new(rule.Overruled()), now.history, nil)
	}
	m.merges = append(m.merges, landed{before, m.cut(f)})
	m.counts["reverted"]++
}

// TestRandomHistories is seeded. For a longer search: go test -run Random -rapid.seed=0 -rapid.checks=1000000.
func TestRandomHistories(t *testing.T) {
	playHistories(t, func(m *model) {
		m.t.Repeat(map[string]func(*rapid.T){"step": func(*rapid.T) { m.step(m.actions()...) }})
	})
}

// Those seldom begin with a child's merge since its parent, whose target may never have had the key.
func TestRandomHistoriesOfPreparedBranches(t *testing.T) {
	playHistories(t, func(m *model) {
		m.step(m.fork)
		m.step(m.landChild)
		for range 12 {
			m.step(m.actions()...)
		}
	})
}

// landChild has a new branch and its child write the key, and merges only the child's work.
func (m *model) landChild() {
	target, f := pick(m, m.live()), pick(m, m.live())
	for range 2 {
		f = m.forkFrom(m.cut(f))
		m.writeIn(f)
	}
	m.mergeInto(m.cut(f), target, f.now.parent)
}

func (m *model) actions() []func() {
	return []func(){
		m.fork, m.fork, m.write, m.write, m.write, m.write, m.merge, m.merge, m.merge, m.merge, m.merge, m.merge, m.merge, m.merge, m.revert, m.reset, m.rebase,
		func() { m.discard(pick(m, m.live())) },
		m.release,
	}
}

func (m *model) step(actions ...func()) {
	m.numbers = rapid.SliceOfN(rapid.IntRange(0, 59), 6, 6).Draw(m.t, "numbers")
	pick(m, actions)()
}

func playHistories(t *testing.T, play func(*model)) {
	for name, preset := range map[string]string{"rapid.seed": "1", "rapid.checks": "2000", "rapid.steps": "60", "rapid.nofailfile": "true"} {
		given := false
		flag.Visit(func(f *flag.Flag) { given = given || f.Name == name })
		if !given {
			require.NoError(t, flag.Set(name, preset))
		}
	}
	counts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		m := &model{world: newWorld(), t: t, keyless: rapid.IntRange(0, 4).Draw(t, "keyless") == 4, writes: map[uint64]*write{}, received: map[any]history{}, counts: counts}
		play(m)
	})
	t.Log(counts)
	for _, outcome := range []string{"skip", "note", "land", "conflict", "joined", "equal", "reverted", "gave way"} {
		require.NotZero(t, counts[outcome], outcome)
	}
}
