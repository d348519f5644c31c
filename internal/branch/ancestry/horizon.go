package ancestry

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Horizon is what reclaim has made needless. All the versions in one decision must be pruned by the same.
type Horizon struct {
	Fate func(branch.ID) Fate
	// Ancient reports whether every cut that is kept sees a write of main's. A store need not remember its Position.
	Ancient func(Position) bool
}

func (h Horizon) isAncient(id branch.ID, at Position) bool { return id == branch.Main && h.Ancient(at) }

func (h Horizon) prune(p Past) (pruned Past) {
	for _, r := range p {
		if h.isAncient(r.Branch, r.After) {
			r.After = Position{}
		}
		if h.Fate(r.Branch) != Pruned && !h.isAncient(r.Branch, r.Through) {
			pruned = append(pruned, r)
		}
	}
	return pruned
}

// Prune returns a version without the writes that need no naming.
func (h Horizon) Prune(v Version) Version {
	pruned := Version{Writer: v.Writer, Past: h.prune(v.Past)}
	by, chosen, again := v.Writer, false, false
	for _, c := range v.Copies {
		chosen, again = chosen || c.Chosen, again || c.Again
		if h.Fate(c.Writer) == Pruned { // without its last write, its past would pass for an earlier version's
			by = c.Writer
			continue
		}
		if chosen && !h.holdsAncient(c, by) { // everyone may have seen what was rejected, and no past says so any more
			break
		}
		pruned.Copies = append(pruned.Copies, Copy{c.Writer, h.prune(c.Past), chosen, again})
		by, chosen, again = c.Writer, false, false
	}
	return pruned
}

// holdsAncient reports whether a version, which a branch has chosen, certainly descends from each ancient write that the choice does.
func (h Horizon) holdsAncient(c Copy, by branch.ID) bool {
	if c.Writer != branch.Main {
		return h.Fate(c.Writer) == Readable // so its cut of main is kept
	}
	return by == branch.Main || slices.ContainsFunc(h.prune(c.Past), func(r Range) bool { return r.Branch == branch.Main })
}
