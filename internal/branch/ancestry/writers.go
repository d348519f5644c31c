package ancestry

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Writers knows which branches a past must name: those that exist, and those that are gone and whose work has reached others by
// more than one landing. Its size follows theirs, and not the number of branches that there have been.
type Writers map[branch.ID]*writer

type writer struct {
	gone    bool
	forgets int // how often it has forgotten a merge, after which it takes the same work by another landing
	takers  map[taker]bool
}

type taker struct {
	branch  branch.ID
	forgets int
}

// Add notes a new branch, or main.
func (w Writers) Add(id branch.ID) { w[id] = &writer{takers: map[taker]bool{}} }

// Merged notes a merge from a lineage, whatever it left out.
func (w Writers) Merged(lineage []branch.ID, target branch.ID) {
	for _, id := range lineage {
		if id != target && id != branch.Main {
			w[id].takers[taker{target, w[target].forgets}] = true
		}
	}
}

// Forgot notes a revert that stored Revert.Forgotten.
func (w Writers) Forgot(target branch.ID) { w[target].forgets++ }

// Remove notes that no version of a branch's can be read any more, and so none of its descendants'.
func (w Writers) Remove(id branch.ID) {
	removed := w[id]
	removed.gone = true
	for otherID, other := range w {
		before := len(other.takers)
		maps.DeleteFunc(other.takers, func(t taker, _ bool) bool { return t.branch == id })
		if len(other.takers) < before { // what it took now lives on in those that took from it
			maps.Copy(other.takers, removed.takers)
			maps.DeleteFunc(other.takers, func(t taker, _ bool) bool { return t.branch == otherID })
		}
	}
	maps.DeleteFunc(w, func(_ branch.ID, other *writer) bool { return other.gone && len(other.takers) <= 1 })
}

// Horizon is what reclaim has made needless. All the versions in one decision must be pruned by the same.
type Horizon struct {
	Writers Writers
	// Ancient reports whether every cut that is kept sees a write of main's. A store need not remember its Position.
	Ancient func(Position) bool
}

func (h Horizon) isAncient(id branch.ID, at Position) bool { return id == branch.Main && h.Ancient(at) }

func (h Horizon) prune(p Past) (pruned Past) {
	for _, r := range p {
		if h.isAncient(r.Branch, r.After) {
			r.After = Position{}
		}
		if h.Writers[r.Branch] != nil && !h.isAncient(r.Branch, r.Through) {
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
		if h.Writers[c.Writer] == nil { // without its last write, its past would pass for an earlier version's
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
		return !h.Writers[c.Writer].gone // so its cut of main is kept
	}
	return by == branch.Main || slices.ContainsFunc(h.prune(c.Past), func(r Range) bool { return r.Branch == branch.Main })
}
