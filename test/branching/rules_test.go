package branching_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
)

// This file is what a merge must do to one place, stated with full histories: nothing here is ever pruned, or stored as a range.

// history is a set of writes.
type history map[*write]bool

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

func (h history) holds(other history) bool {
	for w := range other {
		if !h[w] {
			return false
		}
	}
	return true
}

func (h history) shared(other history) history { return h.without(h.without(other)) }

// write is one version of one place. An empty value is a deletion. Any other has two parts, which
// are two columns of a row, and the first and last of three lines of a file or object.
type write struct {
	number  int
	value   string
	history history // with itself
	copies  *write  // the one whose value it holds, if a merge wrote it without joining
	repeats history // the writes that decided an earlier choice, if this one only stands by that
	follows *write  // the last deletion before its value came about, if any
	birth   *write  // the insertion of its row
	manner
}

// manner is how a copy came about.
type manner struct {
	chosen bool // over others in its history
	again  bool // that had made the same change
	stayed bool // its merge left the target's value alone
}

// never is the version of a place that nobody has written.
var never = &write{}

var written int

func (w *write) String() string {
	var numbers []int
	for earlier := range w.history {
		numbers = append(numbers, earlier.number)
	}
	text := fmt.Sprintf("%d %q %v", w.number, w.value, slices.Sorted(slices.Values(numbers)))
	if w.copies != nil {
		text += map[bool]string{false: ", a copy of ", true: ", a choice of "}[w.chosen] + w.copies.String()
	}
	return text
}

func newWrite(value string, past history) *write {
	written++
	w := &write{number: written, value: value}
	w.history = past.with(history{w: true})
	return w
}

// edit returns the write that gives a version's place another value.
func (w *write) edit(value string) *write {
	next := newWrite(value, w.history)
	next.follows, next.birth = w.follows, w.birth
	if w.value == "" {
		next.birth = next
	}
	if value == "" {
		next.follows = next
	}
	return next
}

func (w *write) ofRow(other *write) *write {
	w.birth = other.birth
	return w
}

func copyOf(kept *write, chosen bool, past history) *write {
	w := newWrite(kept.value, past)
	w.copies, w.chosen, w.follows, w.birth = kept, chosen, kept.follows, kept.birth
	return w
}

// origin returns the write by which receipts know this one.
func (w *write) origin() *write {
	for w.copies != nil && !w.chosen && !w.stayed {
		w = w.copies
	}
	return w
}

// line is a write, and then those that it is known to be a copy of.
type line []*write

func (w *write) line() (l line) {
	for ; w != nil; w = w.copies {
		l = append(l, w)
	}
	return l
}

// rememberedCopies is how far a record is sure to reach.
const rememberedCopies = 8

// lines returns the whole line, and then all that reclaim may have left of it. That is the only doubt that the model has about a version:
// a choice may have forgotten what it kept. It then passes for an ordinary write, and gives way to nobody.
func (w *write) lines() []line {
	whole := w.line()
	all := []line{whole}
	for i, each := range slices.Backward(whole[:len(whole)-1]) {
		if each.chosen || i >= rememberedCopies {
			all = append(all, whole[:i+1])
		}
	}
	return all
}

// in reports whether a side has the write, or has what that holds and nothing which it rejected.
func (l line) in(side history) bool {
	if side.holds(l[0].history) {
		return true
	}
	return len(l) > 1 && (!l[0].chosen || len(side.shared(l[0].history.without(l[1].history))) == 0) && l[1:].in(side)
}

// followsFrom is in, for a side that may have the choices which the line only repeats.
func (l line) followsFrom(side history) bool {
	if len(l) == 1 || side.holds(l[0].history) {
		return l.in(side)
	}
	disputed := l[0].chosen && len(side.shared(l[0].history.without(l[1].history))) > 0
	return (!disputed || l[0].repeats != nil && side.holds(l[0].repeats)) && l[1:].followsFrom(side)
}

// choice returns the writes that decided the latest in the line.
func (l line) choice() history {
	latest := l[slices.IndexFunc(l, func(w *write) bool { return w.chosen })]
	if latest.repeats != nil {
		return latest.repeats.with(latest.copies.history)
	}
	return latest.history
}

// hasChoiceUnknownTo reports whether a side lacks the latest choice in the line.
func (l line) hasChoiceUnknownTo(side history) bool {
	i := slices.IndexFunc(l[:len(l)-1], func(w *write) bool { return w.chosen })
	return i >= 0 && !side.holds(l[i].history)
}

func (l line) isEqualChange() bool {
	return slices.ContainsFunc(l[:len(l)-1], func(w *write) bool { return w.again })
}

func (l line) meets(other line) bool {
	return slices.ContainsFunc(l, func(w *write) bool { return slices.Contains(other, w) })
}

func partsOf(value string) []string { return strings.Split(value, "\n\n") }

func valueFrom(parts ...string) string { return strings.Join(parts, "\n\n") }

// meeting is one place of a merge.
type meeting struct {
	place
	ours, theirs, since *write
	combine             bool
	kept                []*write // at the instants that the merge is sure to look at

	ourLine, theirLine, sinceLine line // see readings
}

// allowed is what may come of a meeting.
type allowed struct {
	conflict bool
	results  []*write // the target's next version
}

func only(result *write) allowed { return allowed{results: []*write{result}} }

func (a allowed) String() string { return fmt.Sprintf("(conflict: %t, or %v)", a.conflict, a.results) }

// leftOut returns the writes that must not land.
func (m meeting) leftOut() history {
	if m.sinceLine.in(m.theirs.history) {
		return nil
	}
	return m.since.history.without(m.theirs.history)
}

func (m meeting) both() history { return m.theirs.history.with(m.ours.history) }

// picked is both, without what is left out.
func (m meeting) picked() history { return m.both().without(m.leftOut()) }

func (m meeting) choose(take branch.Side) *write {
	if take == branch.Ours {
		return copyOf(m.ours, true, m.both())
	}
	kept := copyOf(m.theirs, true, m.picked())
	kept.stayed = true
	return kept
}

// readings returns the meeting with each set of lines that its versions may have. The first has the whole ones.
func (m meeting) readings() (all []meeting) {
	for _, m.ourLine = range m.ours.lines() {
		for _, m.theirLine = range m.theirs.lines() {
			for _, m.sinceLine = range m.since.lines() {
				all = append(all, m)
			}
		}
	}
	return all
}

func (m meeting) outcome() allowed {
	ours, theirs, whole := m.ours, m.theirs, m.leftOut() == nil
	result := copyOf(ours, m.theirLine.hasChoiceUnknownTo(ours.history), m.both())
	if result.chosen {
		result.repeats = m.theirLine.choice()
	}
	sameWrite, overwrites := m.ourLine.meets(m.theirLine), m.theirLine.in(ours.history)
	hasValue := m.ourLine.in(theirs.history.with(m.leftOut())) || whole && sameWrite
	switch {
	case theirs.history.with(m.since.history).holds(ours.history), hasValue && (!whole || !m.ourLine.hasChoiceUnknownTo(theirs.history)):
		result = theirs
	case hasValue && overwrites:
		result.stayed = true
	case hasValue:
		result = m.choose(branch.Theirs)
		result.again = sameWrite
	case !whole || !overwrites:
		a := m.contested() // as it is if reclaim has made a choice forget which it repeats
		if kept, lands := m.ourLine.followsFrom(theirs.history), m.theirLine.followsFrom(ours.history); whole && kept != lands {
			if kept {
				result = m.choose(branch.Theirs)
			}
			a.results = append([]*write{result}, a.results...)
		}
		return a
	}
	return only(result)
}

// contested is outcome for a place that both sides changed, or that ours changed on top of what is left out.
func (m meeting) contested() (a allowed) {
	if m.store != branch.Rows && m.ours.value == m.theirs.value {
		same := m.choose(branch.Theirs)
		same.again = true
		if m.leftOut() != nil {
			same = m.theirs
		}
		return only(same)
	}
	if m.store == branch.Rows && m.leftOut() != nil && m.theirLine.in(m.ours.history) && m.theirs.value+m.since.value == "" {
		return only(newWrite(m.ours.value, m.picked()).ofRow(m.ours))
	}
	settled := m.theirs.history.with(m.leftOut())
	isBase := func(settled history, bases ...*write) bool {
		var held history
		for _, base := range bases {
			held = held.with(base.history)
			if !base.line().in(m.ours.history) || !base.line().in(settled) {
				return false
			}
		}
		return held.holds(m.ours.history.shared(settled))
	}
	versions := slices.AppendSeq(append([]*write{never}, m.kept...), maps.Keys(m.both().with(m.since.history)))
	undoesSince := m.sinceLine.hasChoiceUnknownTo(m.theirs.history) && !m.ours.history.holds(m.since.history) && m.leftOut() == nil
	a.conflict = true
	for i, base := range versions {
		if result := m.join(base.value); result != nil && (isBase(settled, base) || !undoesSince && isBase(m.theirs.history.with(m.since.history), base)) {
			if !m.hasAnotherRow(base) && m.keepsRow(base) {
				a.results = append(a.results, result)
			}
			a.conflict = a.conflict && (!m.keepsRow(base) || !slices.Contains(m.kept, base) || len(base.lines()) > 1 || m.ourLine.isEqualChange() || m.theirLine.isEqualChange() || m.bothChoseSince(base))
		}
		for _, other := range versions[:i] {
			if result := m.join(base.value, other.value); result != nil && isBase(settled, base, other) {
				a.results = append(a.results, result)
			}
		}
	}
	return a
}

// hasAnotherRow reports whether one side has deleted a base's row, and inserted its own. The two must not be joined.
func (m meeting) hasAnotherRow(base *write) bool {
	return m.store == branch.Rows && slices.ContainsFunc([]*write{m.ours.follows, m.theirs.follows}, func(w *write) bool { return w != nil && !base.history[w] })
}

// keepsRow reports whether both sides have the very row that a base has. Only then may they be joined, whatever its key held at other times.
func (m meeting) keepsRow(base *write) bool {
	return m.store != branch.Rows || m.ours.birth == base.birth && m.theirs.birth == base.birth
}

// bothChoseSince reports whether each side has a choice that a base lacks. They may both have rejected what it holds.
func (m meeting) bothChoseSince(base *write) bool {
	chose := func(side *write) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(side.history.without(base.history))), func(w *write) bool { return w.chosen })
	}
	return chose(m.ours) && chose(m.theirs)
}

// join returns the target's next version, given the value at one base or two, or nil for a conflict.
func (m meeting) join(bases ...string) *write {
	ours, theirs, leavesOut := m.ours.value, m.theirs.value, m.leftOut() != nil
	// A file yields if it is as it was, and an object if the merge combines. So does either, even if absent, for a reason in its history.
	untouched := func(value string, reason bool) bool {
		byContents := m.store != branch.Rows && (reason || value != "" && (m.store == branch.Files || m.combine))
		return byContents && !slices.ContainsFunc(bases, func(base string) bool { return base != value })
	}
	switch {
	case untouched(ours, m.ourLine.isEqualChange()):
		return m.choose(branch.Theirs)
	case leavesOut && untouched(theirs, true):
		return newWrite(ours, m.picked())
	case untouched(theirs, m.theirLine.isEqualChange()):
		return m.choose(branch.Ours)
	case !m.combine || ours == "" || theirs == "" || slices.Contains(bases, ""):
		return nil
	}
	joined := make([]string, 2)
	for i := range joined {
		var was []string
		for _, base := range bases {
			was = append(was, partsOf(base)[i])
		}
		joined[i] = joinPart(slices.Compact(was), partsOf(ours)[i], partsOf(theirs)[i], m.store == branch.Rows)
		if joined[i] == "" {
			return nil
		}
	}
	return newWrite(valueFrom(joined...), m.picked()).ofRow(m.theirs)
}

// joinPart returns "" for a conflict. The same edit of a line on both sides is none, but of a column it is.
func joinPart(was []string, ours, theirs string, column bool) string {
	switch {
	case ours == theirs && (!column || slices.Contains(was, ours)):
		return ours
	case len(was) == 1 && ours == was[0]:
		return theirs
	case len(was) == 1 && theirs == was[0]:
		return ours
	}
	return ""
}

// undoing is one place of a revert.
type undoing struct {
	place
	before, merged, now *write
	onMain              bool
}

// outcome is given one of the lines of now.
func (u undoing) outcome(now line) allowed {
	later := now[:max(0, slices.Index(now, u.merged))]
	untouched := now.in(u.merged.history) && u.merged.line().in(u.now.history) && !slices.ContainsFunc(later, func(w *write) bool { return w.again })
	restored := newWrite(u.before.value, u.now.history)
	restored.birth = u.before.birth
	isRow := u.store == branch.Rows
	switch {
	case isRow && (u.merged.stayed || u.onMain && u.before.value+u.merged.value == ""), !isRow && u.merged.stayed && !untouched:
		restored = u.now
	case !isRow && u.merged.stayed:
		restored = copyOf(u.before, true, u.now.history.with(u.before.history))
	case untouched:
	case !isRow && u.now.value == u.before.value, u.store == branch.Files && u.before.value == u.merged.value && u.before.value != "":
		restored = u.now
	case u.store == branch.Files && u.now.value == u.merged.value && u.now.value != "" && len(now) == 1: // it was only saved again
	default:
		return allowed{conflict: true}
	}
	return only(restored)
}
