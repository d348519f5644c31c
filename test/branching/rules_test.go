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

func (h history) holds(other history) bool     { return len(other.without(h)) == 0 }
func (h history) shared(other history) history { return h.without(h.without(other)) }

// write is one version of one place. An empty value is a deletion. Any other has two parts, which
// are two columns of a row, and the first and last of three lines of a file or object.
type write struct {
	number  int
	value   string
	history history // with itself
	copies  *write  // the one whose value it holds, if a merge wrote it without joining
	chosen  bool    // over others in its history
	again   bool    // that had made the same change
	stayed  bool    // its merge left the target's value alone
	// blurred says that the merge may have come to this value in another way, and so have recorded less than its history.
	blurred bool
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

func copyOf(kept *write, chosen bool, past history) *write {
	w := newWrite(kept.value, past)
	w.copies, w.chosen = kept, chosen
	return w
}

// in reports whether a side has a write, or has what that holds and nothing which it rejected.
func (w *write) in(side history) bool {
	if side.holds(w.history) {
		return true
	}
	return w.copies != nil && (!w.chosen || len(side.shared(w.history.without(w.copies.history))) == 0) && w.copies.in(side)
}

// origin returns the write by which receipts know this one.
func (w *write) origin() *write {
	for w.copies != nil && !w.chosen && !w.stayed {
		w = w.copies
	}
	return w
}

// line returns a write, and those that it is a copy of.
func (w *write) line() (line []*write) {
	for ; w != nil; w = w.copies {
		line = append(line, w)
	}
	return line
}

// choice returns the latest in its line, or never.
func (w *write) choice() *write {
	line := append(w.line(), never)
	return line[slices.IndexFunc(line, func(w *write) bool { return w.chosen || w == never })]
}

func (w *write) isChoice() bool { return w.choice() != never }

func (w *write) isEqualChange() bool {
	return slices.ContainsFunc(w.line(), func(w *write) bool { return w.again })
}

func partsOf(value string) []string { return strings.Split(value, "\n\n") }

func valueFrom(parts ...string) string { return strings.Join(parts, "\n\n") }

// meeting is one place of a merge.
type meeting struct {
	place
	ours, theirs, since *write
	combine             bool
	kept                []*write // at the instants that the merge is sure to look at
}

// allowed is what may come of a meeting.
type allowed struct {
	conflict bool
	results  []*write // the target's next version
}

// leftOut returns the writes that must not land.
func (m meeting) leftOut() history {
	if m.since.in(m.theirs.history) {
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

// outcome tolerates a conflict that the histories do not call for in two cases. Reclaim may have
// made a choice forget what it kept, so that it no longer gives way. And it may have taken a base.
func (m meeting) outcome() allowed {
	a := m.byHistories()
	relies := m.since.isChoice() && m.leftOut() == nil && !m.theirs.history.holds(m.since.history) // on its giving way
	for _, result := range a.results {
		result.blurred = result.blurred || relies && result != m.theirs
	}
	a.conflict = a.conflict || relies || m.isBlurred()
	if a.results == nil && m.isBlurred() {
		a.results = m.byEdits()
	}
	return a
}

// byEdits lets a side win that has all the other's edits. What the model takes for the other's choice may have been a plain copy.
func (m meeting) byEdits() (results []*write) {
	lacksEdit := func(side, of history) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(of.without(side))), func(w *write) bool { return w.copies == nil || w.chosen && !w.blurred })
	}
	if !lacksEdit(m.theirs.history, m.ours.history) {
		results = append(results, m.choose(branch.Theirs))
	}
	if !lacksEdit(m.ours.history, m.theirs.history) && m.leftOut() == nil {
		results = append(results, m.choose(branch.Ours))
	}
	for _, result := range results {
		result.blurred = true
	}
	return results
}

func (m meeting) isBlurred() bool {
	unshared := m.both().with(m.since.history).without(m.ours.history.shared(m.theirs.history))
	return slices.ContainsFunc(slices.Collect(maps.Keys(unshared)), func(w *write) bool { return w.blurred })
}

func (m meeting) byHistories() allowed {
	ours, theirs, whole := m.ours, m.theirs, m.leftOut() == nil
	unknownChoice := func(w *write, to history) bool { return !to.holds(w.choice().history) }
	landed := copyOf(ours, unknownChoice(theirs, ours.history), m.both())
	sameWrite := slices.Contains(theirs.line(), ours.line()[len(ours.line())-1])
	var plain *write
	switch {
	case theirs.history.with(m.since.history).holds(ours.history):
		return allowed{results: []*write{theirs}}
	case ours.in(theirs.history.with(m.leftOut())), whole && sameWrite:
		plain = theirs
		if whole && unknownChoice(ours, theirs.history) {
			plain = copyOf(theirs, true, m.both())
			plain.again = sameWrite
			if ours.history.holds(theirs.history) {
				plain = landed
			}
			plain.stayed, plain.blurred = true, theirs.in(ours.history) // it lands, once reclaim hides that the values are one
		}
	case whole && theirs.in(ours.history):
		plain = landed
	default:
		return m.contested()
	}
	if !ours.isChoice() && !unknownChoice(theirs, ours.history) {
		return allowed{results: []*write{plain}}
	}
	others := m.contested().results
	if slices.ContainsFunc(others, func(w *write) bool { return w.value == plain.value }) {
		plain.blurred = plain != never
	}
	return allowed{conflict: true, results: append([]*write{plain}, others...)}
}

// contested is outcome for a place that both sides changed, or that ours changed on top of what is left out.
func (m meeting) contested() (a allowed) {
	if m.store != branch.Rows && m.ours.value == m.theirs.value {
		same := m.choose(branch.Theirs)
		same.again = true
		if m.leftOut() != nil {
			same = m.theirs
		}
		return allowed{results: []*write{same}}
	}
	if m.store == branch.Rows && m.leftOut() != nil && m.theirs.in(m.ours.history) && m.theirs.value+m.since.value == "" {
		return allowed{results: []*write{newWrite(m.ours.value, m.picked())}}
	}
	settled := m.theirs.history.with(m.leftOut())
	isBase := func(settled history, bases ...*write) bool {
		var held history
		for _, base := range bases {
			held = held.with(base.history)
			if !base.in(m.ours.history) || !base.in(settled) {
				return false
			}
		}
		return held.holds(m.ours.history.shared(settled))
	}
	versions := slices.AppendSeq(append([]*write{never}, m.kept...), maps.Keys(m.both().with(m.since.history)))
	a.conflict = true
	for i, base := range versions {
		if result := m.join(base.value); result != nil && (isBase(settled, base) || isBase(m.theirs.history.with(m.since.history), base)) {
			a.results = append(a.results, result)
			a.conflict = a.conflict && (!slices.Contains(m.kept, base) || base.isChoice() || m.ours.isEqualChange() || m.theirs.isEqualChange() || m.bothChoseSince(base))
		}
		for _, other := range versions[:i] {
			if result := m.join(base.value, other.value); result != nil && isBase(settled, base, other) {
				a.results = append(a.results, result)
			}
		}
	}
	return a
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
	case untouched(ours, m.ours.isEqualChange()):
		return m.choose(branch.Theirs)
	case leavesOut && untouched(theirs, true):
		return newWrite(ours, m.picked())
	case untouched(theirs, m.theirs.isEqualChange()):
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
	return newWrite(valueFrom(joined...), m.picked())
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
	onMain, forgets     bool
}

func (u undoing) outcome() allowed {
	later := u.now.line()[:max(0, slices.Index(u.now.line(), u.merged))]
	untouched := u.now.in(u.merged.history) && !slices.ContainsFunc(later, func(w *write) bool { return w.again })
	restored := newWrite(u.before.value, u.now.history)
	if u.forgets {
		restored = newWrite(u.before.value, u.before.history)
	}
	isRow := u.store == branch.Rows
	switch {
	case isRow && (u.merged.stayed && !u.forgets || u.onMain && u.before.value+u.merged.value == ""), !isRow && u.merged.stayed && !untouched:
		restored = u.now
	case !isRow && u.merged.stayed && !u.forgets:
		restored = copyOf(u.before, true, u.now.history.with(u.before.history))
	case untouched:
		return allowed{conflict: u.now != u.merged, results: []*write{restored}}
	case !isRow && u.now.value == u.before.value, u.store == branch.Files && u.before.value == u.merged.value && u.before.value != "":
		restored = u.now
	case u.store == branch.Files && u.now.value == u.merged.value && u.now.value != "" && u.now.copies == nil: // it was only saved again
	default:
		return allowed{conflict: true}
	}
	return allowed{results: []*write{restored}}
}
