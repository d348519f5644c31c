package ancestry

import (
	"cmp"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Position places a write among those that one branch has made of one key. The zero value precedes them all.
//
// Transaction ids are not in the order of their commits, so a stamp only says whether two writes are the same.
// Two that differ were current at different times, and are in the order of those.
type Position struct {
	Stamp uint64 // the store's name for the write
	Seen  uint64 // any time at which it was the branch's current version, by a clock of the branch's store
}

func (p Position) compare(other Position) int {
	if p.Stamp == other.Stamp {
		return 0
	}
	return cmp.Compare(p.Seen, other.Seen)
}

func (p Position) before(other Position) bool { return p.compare(other) < 0 }

// Range is a branch's writes of one key after one, and through another. Both ends are real writes, so it is never empty.
type Range struct {
	Branch         branch.ID
	After, Through Position
}

// Past is a set of writes of one key. Its ranges are in order, and do not touch. It is never changed in place.
type Past []Range

// Union returns the writes that are in either.
func (p Past) Union(other Past) (union Past) {
	all := slices.Concat(p, other)
	slices.SortFunc(all, func(a, b Range) int { return cmp.Or(cmp.Compare(a.Branch, b.Branch), a.After.compare(b.After)) })
	for _, next := range all {
		last := len(union) - 1
		if last < 0 || union[last].Branch != next.Branch || union[last].Through.before(next.After) {
			union = append(union, next)
		} else if union[last].Through.before(next.Through) {
			union[last].Through = next.Through
		}
	}
	return union
}

// Without returns the writes that other lacks.
func (p Past) Without(other Past) (rest Past) {
	for _, r := range p {
		for _, hole := range other {
			if hole.Branch != r.Branch || !r.After.before(hole.Through) || !hole.After.before(r.Through) {
				continue
			}
			if r.After.before(hole.After) {
				rest = append(rest, Range{r.Branch, r.After, hole.After})
			}
			r.After = hole.Through
		}
		if r.After.before(r.Through) {
			rest = append(rest, r)
		}
	}
	return rest
}

// Shared returns the writes that are in both.
func (p Past) Shared(other Past) Past { return p.Without(p.Without(other)) }

// Holds reports whether p has every write of other.
func (p Past) Holds(other Past) bool { return len(other.Without(p)) == 0 }
