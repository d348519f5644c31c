package branching_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// This file is what a merge must do, stated with sets and full copies. It predicts every conflict, and tolerates none.

// write is one write of one place. An empty value is a deletion. Any other has two parts, which
// are two columns of a row, and the first and last of three lines of a file or object.
type write struct {
	value string
	place place
	entry int // the row that it also added to a table without a key, if any

	inherited []*state // its writer's ancestors, as it inherited them
}

func valueOf(w *write) string { return cmp.Or(w, &write{}).value }

func partsOf(value string) []string { return strings.Split(value, "\n\n") }

func valueFrom(parts ...string) string { return strings.Join(parts, "\n\n") }

// state is a branch at one time.
type state struct {
	current map[place]*write
	seen    map[*write]bool // every write in its history
	unseen  map[*write]bool // those of them that a merge left out, so that they count as received and no more
	lineage []*state        // each instant at which it, or before that an ancestor, was forked or merged from
	holds   map[*state]bool // those, and the instants that merges have brought

	left  map[leaving]bool  // those of them that a merge did not bring whole
	alone map[*write]*state // of some unseen writes, the since without which they were joined
	owner *model            // of an instant
	age   int64             // which is higher for a later one

	overruled map[overruling]bool
	choices   map[place][]choice // of the current writes that only choose between others
}

// overruling is a branch, and the cut of a merge that brought some of it and took theirs.
type overruling struct {
	of    *model
	merge *state
}

// leaving is an instant, and what a merge left out of it: a store, the places that landed in part, or everything.
type leaving struct {
	instant *state
	what    string
}

// An exclusion of rows leaves no gap if the source has not touched the table. One that brings no row cannot tell the model that.
const everything, perhapsRows = "everything", "perhaps rows"

var instants atomic.Int64

func (s *state) clone() *state {
	return &state{maps.Clone(s.current), maps.Clone(s.seen), maps.Clone(s.unseen), slices.Clone(s.lineage), maps.Clone(s.holds), maps.Clone(s.left), maps.Clone(s.alone), s.owner, instants.Add(1), maps.Clone(s.overruled), maps.Clone(s.choices)}
}

func (s *state) saw(w *write) bool { return s.seen[w] && !s.unseen[w] }

// cut makes the present an instant.
func (s *state) cut() *state {
	instant := &state{}
	s.lineage, s.holds[instant] = append(s.lineage, instant), true
	*instant = *s.clone()
	return instant
}

// merging is one merge of ours into theirs. It leaves out one store, and what since holds.
type merging struct {
	ours, theirs, since *state
	excluded            api.Store
	combine             bool
	chosen              bool // a choice has settled a conflict
	overruled           bool // one has taken theirs
	cautious            bool // see doubtful
	marks               map[place]mark
}

// bases returns the latest instant of each lineage that the other side has, unless one holds
// the other. If the sides have more in common than those hold, see laterBases.
func (m merging) bases() []*state {
	received := func(s *state) bool { return m.theirs.holds[s] || m.since.holds[s] }
	latest := func(lineage []*state, had func(*state) bool) *state {
		for _, s := range slices.Backward(lineage) {
			if had(s) {
				return s
			}
		}
		panic("every two branches have parted somewhere")
	}
	ours, theirs := latest(m.ours.lineage, received), latest(m.theirs.lineage, func(s *state) bool { return m.ours.holds[s] })
	bases := []*state{ours, theirs}
	if m.since.holds != nil || ours.holds[theirs] {
		bases = bases[:1]
	} else if theirs.holds[ours] {
		bases = bases[1:]
	}
	for s := range m.ours.holds {
		if received(s) && !slices.ContainsFunc(bases, func(base *state) bool { return base.holds[s] }) {
			return m.laterBases()
		}
	}
	return bases
}

// laterBases returns the instants that both sides have and that no later base holds, or none if one of them is unfit.
func (m merging) laterBases() (bases []*state) {
	var common []*state
	for s := range m.ours.holds {
		if m.theirs.holds[s] {
			common = append(common, s)
		}
	}
	// An instant need not hold all that those in it do, so only a base makes another needless.
	slices.SortFunc(common, func(a, b *state) int { return cmp.Compare(b.age, a.age) })
	for _, s := range common {
		if !slices.ContainsFunc(bases, func(base *state) bool { return base.holds[s] }) {
			bases = append(bases, s)
		}
	}
	if m.sinceLeavesOut() || m.cautious || len(bases) > 2 || m.doubts(bases, false) || m.ours.overrules(bases) && m.theirs.overrules(bases) {
		return nil
	}
	for _, base := range bases {
		if base.owner.discarded && !m.ours.owner.descendsFrom(base.owner) && !m.theirs.owner.descendsFrom(base.owner) {
			return nil
		}
		for s := range base.holds {
			if !slices.Contains(common, s) {
				return nil
			}
		}
		for w := range base.unseen {
			if base.unseen[w] && m.ours.saw(w) && m.theirs.saw(w) {
				return nil
			}
		}
	}
	return bases
}

// sinceLeavesOut reports whether since holds an instant that the target has not taken whole.
func (m merging) sinceLeavesOut() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(m.since.holds)), func(s *state) bool { return !m.theirs.holds[s] }) ||
		slices.ContainsFunc(slices.Collect(maps.Keys(m.theirs.left)), func(l leaving) bool { return m.since.holds[l.instant] })
}

// overrules reports whether s has a choice against a branch that some bases hold, which none of them has.
func (s *state) overrules(bases []*state) bool {
	for o := range s.overruled {
		holds := func(base *state) bool {
			return slices.ContainsFunc(slices.Collect(maps.Keys(base.holds)), func(held *state) bool { return held.owner == o.of })
		}
		if slices.ContainsFunc(bases, holds) && !slices.ContainsFunc(bases, func(base *state) bool { return base.overruled[o] }) {
			return true
		}
	}
	return false
}

// doubts reports whether a later base has left out something that neither side has. Receipts do not
// say whether that held any write, so the merge does without such a base even if it held none.
func (m merging) doubts(bases []*state, perhaps bool) bool {
	for _, base := range bases {
		for l := range base.left {
			all := leaving{l.instant, everything}
			if (l.what == perhapsRows) == perhaps && !m.ours.left[l] && !m.theirs.left[l] && !m.ours.left[all] && !m.theirs.left[all] {
				return true
			}
		}
	}
	return false
}

// doubtful reports whether the merge may do without its later bases for a reason that the model cannot see. Other seeds share
// main, so a side that has a later main than the bases may have their choices too.
func (m merging) doubtful(crowded bool) bool {
	bases := m.laterBases()
	ahead := func(side *state) bool {
		return crowded && (side.owner.parent == nil || slices.ContainsFunc(slices.Collect(maps.Keys(side.holds)), func(s *state) bool {
			return s.owner.parent == nil && !slices.ContainsFunc(bases, func(base *state) bool { return base.holds[s] })
		}))
	}
	return bases != nil && (ahead(m.ours) && m.theirs.overrules(bases) || ahead(m.theirs) && m.ours.overrules(bases) || m.doubts(bases, true))
}

// omission names what a merge leaves out of all that it brings, or is "".
func (m merging) omission(partial map[place]bool) string {
	if m.excluded == branch.Rows && !slices.ContainsFunc(slices.Collect(maps.Values(m.ours.current)), func(w *write) bool {
		return w.place.store == branch.Rows && !m.theirs.seen[w]
	}) {
		return perhapsRows
	}
	var names []string
	for p, left := range partial {
		if left {
			names = append(names, fmt.Sprint(p))
		}
	}
	slices.Sort(names)
	return string(m.excluded) + strings.Join(names, "")
}

// outcome returns the writes that land, and the places in conflict.
func (m merging) outcome() (landing map[place]*write, conflicts []place) {
	landing = map[place]*write{}
	clear(m.marks)
	for p, ours := range m.ours.current {
		theirs, under := m.theirs.current[p], m.since.current[p]
		if p.store == m.excluded || (m.theirs.seen[ours] || m.since.seen[ours]) && !m.hides(ours) || m.changesNothing(p) {
			continue
		}
		if m.contended(p) && p.store != branch.Rows && ours.value == "" && theirs.value == "" {
			m.marks[p] = mark{ours, m.theirs.chain(p, choice{kept: theirs, again: true})}
		}
		builtOnOmitted := under != nil && !m.theirs.saw(under) && (under.value != valueOf(theirs) || p.store == branch.Rows && under.value != "")
		switch {
		case m.hides(ours):
			if p.store == branch.Rows || ours.value != valueOf(theirs) {
				conflicts = append(conflicts, p)
			} else if ours.value != "" {
				landing[p] = ours
			}
		case !m.contended(p) && !builtOnOmitted:
			landing[p] = ours
		default:
			if lands, settled := m.settle(p); !settled {
				conflicts = append(conflicts, p)
			} else if lands != nil {
				landing[p] = lands
			}
		}
	}
	return landing, conflicts
}

// hides reports whether a write that the target has received and never seen lies on an ancestor's, which it receives only now.
func (m merging) hides(ours *write) bool {
	theirs := valueOf(m.theirs.current[ours.place])
	return m.theirs.unseen[ours] && slices.ContainsFunc(ours.inherited, func(start *state) bool {
		under := start.current[ours.place]
		return under != nil && m.ours.holds[start] && !m.theirs.seen[under] && !m.since.seen[under] &&
			(under.value != theirs || ours.place.store == branch.Rows && theirs != "")
	})
}

// undoes reports whether ours puts a file or object back as the target has it, from a change that is left out.
func (m merging) undoes(p place) bool {
	theirs, under := m.theirs.current[p], m.since.current[p]
	return p.store != branch.Rows && under != nil && !m.theirs.saw(under) && under.value != valueOf(theirs) &&
		m.ours.current[p].value == valueOf(theirs) && !m.contended(p)
}

// shares reports whether both sides started from a write that a base shows.
func (m merging) shares(was *write) bool {
	again := m.combine && m.theirs.alone[was] == m.since
	return was == nil || m.ours.saw(was) && (m.theirs.saw(was) || again || m.since.seen[was] && !m.theirs.unseen[was])
}

// settle decides a place that both sides wrote. If it is settled and nothing lands, theirs stays.
func (m merging) settle(p place) (lands *write, settled bool) {
	ours, theirs := m.ours.current[p].value, valueOf(m.theirs.current[p])
	var bases []string
	shared := p.store == branch.Rows || !m.theirs.unseen[m.theirs.current[p]]
	for _, base := range m.bases() {
		was := base.current[p]
		bases, shared = append(bases, valueOf(was)), shared && m.shares(was)
	}
	untouched := func(value string) bool {
		return value != "" && !slices.ContainsFunc(bases, func(base string) bool { return base != value })
	}
	byContents := p.store == branch.Files || p.store == branch.Objects && m.combine
	switch {
	case p.store != branch.Rows && ours == "" && theirs == "" && !m.undoes(p):
		return nil, true
	case p.store != branch.Rows && ours == theirs:
		return m.ours.current[p], true
	case bases == nil || !shared:
		return nil, false
	case byContents && untouched(ours):
		return nil, true
	case byContents && untouched(theirs):
		return m.ours.current[p], true
	case !m.combine || ours == "" || theirs == "" || slices.Contains(bases, ""):
		return nil, false
	}
	joined := make([]string, 2)
	for i := range joined {
		var was []string
		for _, base := range bases {
			was = append(was, partsOf(base)[i])
		}
		joined[i] = joinPart(slices.Compact(was), partsOf(ours)[i], partsOf(theirs)[i], p.store == branch.Rows)
		if joined[i] == "" {
			return nil, false
		}
	}
	return &write{value: valueFrom(joined...), place: p}, true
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

// partlyLanded returns the places whose writes were built on one that is left out, and do not land as they are. A joined row stands for its table.
func (m merging) partlyLanded(landing map[place]*write) map[place]bool {
	partial := map[place]bool{}
	for p, ours := range m.ours.current {
		under := m.since.current[p]
		switch {
		case m.theirs.seen[ours], m.since.seen[ours], p.store == m.excluded, under == nil, m.theirs.saw(under), landing[p] == ours && !m.undoes(p):
		case p.store != branch.Rows:
			partial[p] = under.value != "" && valueOf(m.theirs.current[p]) != ""
		case landing[p] != nil:
			partial[place{store: branch.Rows}] = true
		}
	}
	return partial
}

// joins reports whether any of what lands is made of both sides' writes.
func (m merging) joins(landing map[place]*write) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(landing)), func(w *write) bool { return !m.ours.seen[w] })
}

// land carries the merge out.
func (m merging) land(landing map[place]*write) {
	partial, passed := m.partlyLanded(landing), map[place][]choice{}
	for p, w := range landing {
		theirs := m.theirs.current[p]
		if w == m.ours.current[p] && (p.store == branch.Rows || w.value != valueOf(theirs) || !m.contended(p) && !m.undoes(p) && !m.hides(w)) {
			passed[p] = m.ours.choices[p]
		}
	}
	cut, omitted := m.ours.cut(), m.omission(partial)
	for l := range m.ours.left {
		if !m.theirs.holds[l.instant] && !m.since.holds[l.instant] {
			m.theirs.left[l] = true
		}
	}
	for w := range m.ours.seen {
		if !m.since.seen[w] && !m.theirs.seen[w] {
			m.theirs.seen[w], m.theirs.unseen[w] = true, m.ours.unseen[w] || w.place.store == m.excluded || partial[w.place] || partial[place{store: w.place.store}]
			if !m.ours.unseen[w] && m.since.holds != nil && !m.chosen && m.joins(landing) {
				m.theirs.alone[w] = m.since
			} else if w.place.store != m.excluded && !partial[w.place] {
				m.theirs.alone[w] = m.ours.alone[w]
			}
		}
	}
	maps.Copy(m.theirs.current, landing)
	for p, w := range landing {
		m.theirs.seen[w], m.theirs.choices[p] = true, passed[p]
	}
	for p, k := range m.marks {
		m.theirs.current[p], m.theirs.seen[k.write], m.theirs.choices[p] = k.write, true, k.choices
	}
	brought := map[*model]bool{}
	for s := range m.ours.holds {
		brought[s.owner] = brought[s.owner] || !m.theirs.holds[s] && !m.since.holds[s]
	}
	for s := range m.ours.holds {
		if !m.theirs.holds[s] && m.since.holds[s] && brought[s.owner] { // a receipt cannot skip it
			m.theirs.left[leaving{s, everything}] = true
		}
		if !m.theirs.holds[s] && !m.since.holds[s] {
			for o := range m.ours.overruled {
				if o.of == s.owner {
					m.theirs.overruled[o] = true
				}
			}
			if m.overruled {
				m.theirs.overruled[overruling{s.owner, cut}] = true
			}
		}
		if !m.theirs.holds[s] && !m.since.holds[s] && omitted != "" {
			m.theirs.left[leaving{s, omitted}] = true
		}
		if !m.since.holds[s] {
			m.theirs.holds[s] = true
		}
	}
}
