package ancestry

import (
	"slices"
	"strconv"

	"github.com/tinedb/tine/internal/branch"
)

// Version is all that the rule knows of one side's version of a key. The zero value is a key that was never written.
type Version struct {
	Writer branch.ID
	Past   Past // which includes the write itself
	// Copies are the earlier versions whose value this one holds, latest first. Losing one can only cause a conflict.
	Copies []Copy
	// Rejected has at least the writes in Past that a choice has overruled, in one range for each branch.
	Rejected Past

	// These two are for Key.Vouch.
	Origins []Write // of the versions in its past that were landed without a record
	Shows   Write   // its origin if it is one of those, and else its own write
}

// maxCopies bounds the Copies of a version.
const maxCopies = 8

// Copy names the version whose value the one before it holds.
type Copy struct {
	Writer branch.ID `cbor:"1,keyasint,omitempty"`
	Past   Past      `cbor:"2,keyasint,omitempty"`
	Chosen bool      `cbor:"3,keyasint,omitempty"` // the writes between the two include some that a choice rejected
	Again  bool      `cbor:"4,keyasint,omitempty"` // or rather, that made the same change again
	// Absorbed means that what those writes meant has landed at other keys. The rule ignores that.
	Absorbed bool `cbor:"5,keyasint,omitempty"`
	// Repeats is the past of an earlier choice, if this one was made only to stand by that. Losing it can only cause a conflict.
	Repeats Past `cbor:"6,keyasint,omitempty"`
}

// In reports whether a side with some past has the version, or one that it is a copy of and nothing that was rejected for that.
func (v Version) In(p Past) bool {
	return v.in(p, func(c Copy) bool { return c.Chosen })
}

// followsFrom is In, but that the side may have what a repeated choice rejected, if it has the first choice too.
func (v Version) followsFrom(p Past) bool {
	return v.in(p, func(c Copy) bool { return c.Chosen && (c.Repeats == nil || !p.Holds(c.Repeats)) })
}

func (v Version) in(p Past, rejects func(Copy) bool) bool {
	later := v.Past
	for _, c := range v.Copies {
		if p.Holds(later) || rejects(c) && len(p.Shared(later.Without(c.Past))) > 0 {
			break
		}
		later = c.Past
	}
	return p.Holds(later)
}

// BuiltOn reports whether some writes hold the last of any range in the version's past.
func (v Version) BuiltOn(holds func(id branch.ID, stamp uint64) bool) bool {
	return slices.ContainsFunc(v.Past, func(r Range) bool { return holds(r.Branch, r.Through.Stamp) })
}

// AsWhole returns the version as it stands for all the keys of a git repository, which has rejected nothing that it has absorbed.
func (v Version) AsWhole() Version {
	v.Copies = slices.Clone(v.Copies)
	for i, c := range v.Copies {
		v.Copies[i].Chosen = c.Chosen && !c.Absorbed
	}
	return v
}

// Identity changes with each write. It is empty for one that is ancient.
func (v Version) Identity() string {
	own := v.Past.Of(v.Writer)
	if len(own) == 0 {
		return ""
	}
	return strconv.FormatUint(own[len(own)-1].Through.Stamp, 10)
}

// Stamps returns that of the version's write, and then those of the writes that it is a copy of. Ancient ones have none.
func (v Version) Stamps() (stamps []uint64) {
	for _, c := range v.line(false) {
		if own := c.Past.Of(c.Writer); len(own) > 0 {
			stamps = append(stamps, own[len(own)-1].Through.Stamp)
		}
	}
	return stamps
}

// line returns the version itself, and then those that it is a copy of.
func (v Version) line(chosen bool) []Copy {
	return append([]Copy{{Writer: v.Writer, Past: v.Past, Chosen: chosen}}, v.Copies...)
}

// IsEqualChange reports whether the version stands for two sides' making the same change.
func (v Version) IsEqualChange() bool {
	return slices.ContainsFunc(v.Copies, func(c Copy) bool { return c.Again })
}

// copied returns the Copies of a new version that holds this one's value.
func (v Version) copied(chosen bool) []Copy {
	line := v.line(chosen)
	return line[:min(len(line), maxCopies)]
}

// isCopyOfSame reports whether two versions hold the value of one write.
func (v Version) isCopyOfSame(other Version) bool {
	return slices.ContainsFunc(v.line(false), func(a Copy) bool {
		return slices.ContainsFunc(other.line(false), func(b Copy) bool { return a.Past.Holds(b.Past) && b.Past.Holds(a.Past) })
	})
}

// hasChoiceUnknownTo reports whether the version is a choice, or a copy of one, that a past lacks.
func (v Version) hasChoiceUnknownTo(p Past) bool {
	later := v.Past
	for _, c := range v.Copies {
		if c.Chosen {
			return !p.Holds(later)
		}
		later = c.Past
	}
	return false
}

// choice returns the writes that decided the latest choice of which the version is a copy.
func (v Version) choice() Past {
	later := v.Past
	for _, c := range v.Copies {
		if c.Chosen && c.Repeats != nil {
			return c.Repeats.Union(c.Past)
		} else if c.Chosen {
			break
		}
		later = c.Past
	}
	return later
}

// Record is what a merge stores with a key that it writes. A store must keep it, as of each of its cuts, after the
// merge's version has been replaced, until the next merge of that key into that branch.
type Record struct {
	Past     Past     `cbor:"1,keyasint,omitempty"` // without the merge's own write
	Copies   []Copy   `cbor:"2,keyasint,omitempty"`
	After    Position `cbor:"3,keyasint,omitempty"` // of the version that the branch itself had written last, if any
	Rejected Past     `cbor:"4,keyasint,omitempty"`

	// Draft is for a file in a git working tree. It tells the target's own uncommitted work from what merges have left.
	Draft []byte `cbor:"12,keyasint,omitempty"`

	// These are for rows, whose store sets them.
	Born  *Birth   `cbor:"5,keyasint,omitzero"`  // of the row that the merge left, if that is known
	Marks []uint64 `cbor:"6,keyasint,omitempty"` // the stamps of the branch's earlier marks of the key, which say nothing of that row
	// Displaced is the last merge whose choice has put or kept one row in another's place, which leaves no mark.
	Displaced uint64 `cbor:"8,keyasint,omitempty"`
}

// IsLanding reports whether the version only passes on another. It then keeps that one's origin, and any other is its branch's own.
func (r *Record) IsLanding() bool { return len(r.Copies) > 0 && !r.Copies[0].Chosen }

// Layer is one branch's part of a key in some lineage.
type Layer struct {
	Branch branch.ID
	Latest Position // of its last write; zero if it has none, or that is ancient
	Record *Record  // its last, if a merge has written the key there
	Merged bool     // Latest is the write of that merge
	Origin Write    // in place of Record, if that merge stored none
}

// Resolve returns the version that a lineage shows. Its layers are nearest first.
func Resolve(layers []Layer) (v Version) {
	for _, l := range layers {
		if l.Latest == (Position{}) && l.Record == nil {
			continue
		}
		if v.Writer == 0 {
			v.Writer, v.Shows = l.Branch, Write{l.Branch, l.Latest.Stamp}
			if l.Merged && l.Record != nil {
				v.Copies = l.Record.Copies
			} else if l.Merged {
				v.Shows = l.Origin
			}
		}
		if l.Origin != (Write{}) {
			v.Origins = append(v.Origins, l.Origin)
		}
		if l.Record == nil {
			v.Past = v.Past.Union(Past{{Branch: l.Branch, Through: l.Latest}})
			continue
		}
		if l.Latest != (Position{}) {
			v.Past = v.Past.Union(Past{{Branch: l.Branch, After: l.Record.After, Through: l.Latest}})
		}
		v.Past = v.Past.Union(l.Record.Past) // which has all that the branch had inherited
		v.Rejected = l.Record.Rejected
		break
	}
	return v
}
