package ancestry

import (
	"cmp"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Horizon is what reclaim has made needless. All the versions in one decision must be pruned by the same.
type Horizon struct {
	Fate func(branch.ID) branch.Fate
	// Ancient reports whether every cut that is kept sees a write of main's. A store need not remember its Position.
	Ancient func(Position) bool
}

// NewHorizon returns one that gives each branch the same fate for as long as it is used. It must be made after the versions
// that it prunes have been read, so that it takes from all of them whatever reclaim had taken from any.
// Sees reports whether a cut of main holds a stamp.
func NewHorizon(now branch.Reclaim, sees func(cut *branch.Cut, stamp uint64) bool) Horizon {
	oldest, fates := now.CutsOfMain()[0], map[branch.ID]branch.Fate{}
	return Horizon{
		Ancient: func(at Position) bool { return sees(oldest, at.Stamp) },
		Fate: func(id branch.ID) branch.Fate {
			if _, asked := fates[id]; !asked {
				fates[id] = now.Fate(id)
			}
			return fates[id]
		},
	}
}

func (h Horizon) isAncient(id branch.ID, at Position) bool { return id == branch.Main && h.Ancient(at) }

func (h Horizon) prune(p Past) (pruned Past) {
	for _, r := range p {
		if h.isAncient(r.Branch, r.After) {
			r.After = Position{}
		}
		if h.Fate(r.Branch) != branch.Pruned && !h.isAncient(r.Branch, r.Through) {
			pruned = append(pruned, r)
		}
	}
	return pruned
}

// Prune returns a version without the writes that need no naming.
func (h Horizon) Prune(v Version) Version {
	pruned := Version{Writer: v.Writer, Past: h.prune(v.Past), Rejected: h.prune(v.Rejected), Origins: v.Origins, Shows: v.Shows}
	later := v.Past
	by, chosen, again, rejects := v.Writer, false, false, false
	for _, c := range v.Copies {
		// Without a pruned branch's writes, the past of a choice might pass for that of what it rejected.
		if chosen || slices.ContainsFunc(c.Repeats, func(r Range) bool { return h.Fate(r.Branch) == branch.Pruned }) {
			c.Repeats = nil
		}
		chosen, again, rejects = chosen || c.Chosen, again || c.Again, rejects || c.Chosen && !c.Absorbed
		// Without its last write, its past would pass for an earlier version's. One that has no writer has none to lose.
		if c.Writer != 0 && h.Fate(c.Writer) == branch.Pruned {
			by = c.Writer
			continue
		}
		// If a write of main's that was rejected is now ancient, everyone has seen it, and no past says so any more.
		if chosen && later.Without(c.Past).Of(branch.Main) != nil && !h.holdsAncient(c, by) {
			break
		}
		pruned.Copies = append(pruned.Copies, Copy{c.Writer, h.prune(c.Past), chosen, again, chosen && !rejects, h.prune(c.Repeats)})
		later = c.Past
		by, chosen, again, rejects = c.Writer, false, false, false
	}
	return pruned
}

// PruneAll returns a merge whose versions are pruned, and prunes some others in place.
func (h Horizon) PruneAll(m Merge, others []Version) Merge {
	for i, v := range others {
		others[i] = h.Prune(v)
	}
	m.Source, m.Target, m.Since = h.Prune(m.Source), h.Prune(m.Target), h.Prune(m.Since)
	return m
}

// TrimAncient takes from each ancient version of main's, among some that are pruned, the writes that either side no longer names.
// Both descend from such a version, but a store may drop its record, and so the rest of its past.
func (m Merge) TrimAncient(kept []Version) {
	for i, v := range kept {
		if v.Writer == branch.Main && len(v.Past.Of(branch.Main)) == 0 {
			kept[i].Past = v.Past.Shared(m.Source.Past).Shared(m.Target.Past)
		}
	}
}

// holdsAncient reports whether a version, which a branch has chosen, certainly descends from each ancient write that the choice does.
func (h Horizon) holdsAncient(c Copy, by branch.ID) bool {
	if c.Writer != branch.Main { // one without a writer is what the chooser had inherited
		return h.Fate(cmp.Or(c.Writer, by)) == branch.Readable // so its cut of main is kept
	}
	return by == branch.Main || slices.ContainsFunc(h.prune(c.Past), func(r Range) bool { return r.Branch == branch.Main })
}
