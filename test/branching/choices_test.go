package branching_test

import (
	"github.com/tinedb/tine/internal/branch"
)

// This file is the model's rule for choices. Each is a write, which gives way to whoever has seen what it kept and not what it rejected.

type choice struct {
	kept, rejected *write
	again          bool // both sides had made the same removal
	stayed         bool // kept is what its target had
	by             *model
}

// mark is a write that only chooses between others.
type mark struct {
	write   *write
	choices []choice
}

// chain returns the choices of a new write that keeps what s has at a place.
func (s *state) chain(p place, latest choice) []choice {
	all := append([]choice{latest}, s.choices[p]...)
	return all[:min(len(all), branch.MaxChoices)]
}

func (m merging) givesWay(p place, choices []choice, other *state) bool {
	for _, c := range choices {
		if c.rejected != nil && (len(m.bases()) != 1 || !m.shares(m.bases()[0].current[p])) || other.saw(c.rejected) {
			return false
		} else if other.saw(c.kept) {
			return true
		}
	}
	return false
}

func (m merging) unseen(p place) bool {
	return m.theirs.current[p] != nil && !m.ours.saw(m.theirs.current[p])
}

// contended reports whether both sides have changed a place.
func (m merging) contended(p place) bool {
	return m.unseen(p) && !m.givesWay(p, m.theirs.choices[p], m.ours)
}

// keep marks a place at which the target stays as it is.
func (m merging) keep(p place, rejected *write) {
	theirs := m.theirs.current[p]
	latest := choice{kept: theirs, rejected: rejected, stayed: true, by: m.theirs.owner}
	m.marks[p] = mark{&write{value: theirs.value, place: p, inherited: m.theirs.owner.inherited}, m.theirs.chain(p, latest)}
}

// changesNothing reports whether ours is a choice that leaves the target as it is.
func (m merging) changesNothing(p place) bool {
	ours, theirs := m.ours.choices[p], m.theirs.choices[p]
	switch {
	case ours == nil:
		return false
	case m.unseen(p) && theirs != nil && ours[len(ours)-1].kept == theirs[len(theirs)-1].kept:
		m.keep(p, ours[0].rejected)
		return true
	case m.unseen(p):
		return m.contended(p) && m.givesWay(p, ours, m.theirs)
	case m.ours.current[p].value == valueOf(m.theirs.current[p]):
		m.marks[p] = mark{m.ours.current[p], ours}
		return true
	}
	return false
}

// choose settles a conflict.
func (m merging) choose(p place, take branch.Side) {
	ours := m.ours.current[p]
	switch {
	case !m.contended(p):
	case take == branch.Theirs:
		m.keep(p, ours)
	default:
		latest := choice{kept: ours, rejected: m.theirs.current[p], by: m.theirs.owner}
		m.marks[p] = mark{&write{value: ours.value, place: p, inherited: m.theirs.owner.inherited}, m.ours.chain(p, latest)}
	}
}

// spares reports whether main's later choices at a place have only kept what a merge wrote, so that it can be reverted.
// If another branch made one, that depends on the route by which it knew the write.
func (s *state) spares(p place, wrote *write) (surely, perhaps bool) {
	surely = true
	for _, c := range s.choices[p] {
		surely = surely && c.stayed && c.by == s.owner
		if c.again || c.kept == wrote {
			return surely && !c.again, !c.again
		}
	}
	return false, false
}
