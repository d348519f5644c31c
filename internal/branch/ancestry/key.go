package ancestry

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Key is the rule as a store applies it to one key of a plan, be that a merge or a revert.
// In a revert, Source is from before the merge that it undoes, and Since is from just after.
type Key struct {
	Merge
	Plan *branch.Merge
}

// Revert returns the key of one.
func (k Key) Revert() Revert {
	return Revert{Before: k.Source, Merged: k.Since, Now: k.Target, After: k.After}
}

// Verdict is Land or Conflict for a revert.
func (k Key) Verdict() Verdict {
	switch {
	case k.Plan.Undo == nil:
		return k.Merge.Verdict()
	case k.Revert().Conflicts():
		return Conflict
	}
	return Land
}

// LeavesOut is never true of a revert.
func (k Key) LeavesOut() bool { return k.Plan.Undo == nil && k.Merge.LeavesOut() }

// Bases returns the places of the versions from which the two sides can be joined, among those at the plan's Candidates.
// There is one, or two after a criss-cross. If there is none, it says why.
func (k Key) Bases(kept []Version) (bases []int, refusal string) {
	if k.Plan.Undo != nil {
		return []int{0}, ""
	} else if one := k.Base(kept); one >= 0 {
		bases = []int{one}
	} else if a, b, found := k.CrossedBases(kept); found {
		bases = []int{a, b}
	}
	var held, rejected Past
	for _, i := range bases {
		held, rejected = held.Union(kept[i].Past), rejected.Union(kept[i].Rejected)
	}
	switch {
	case bases == nil, k.Plan.Unrecorded && k.mayShareMore(kept, held):
		return nil, branch.NoSharedBase
	case held.Without(rejected).Shared(k.Source.Rejected).Shared(k.Target.Rejected) != nil:
		// Each side has by itself rejected a change that the base has. If one has since made it after all, that would look like no change.
		return nil, branch.BaseInDoubt
	}
	return bases, ""
}

// Shift returns the version that a join of a key's three at a plan's Shifted would be, and whether that differs from the last of them.
func Shift(from, to, base Version) (_ Version, shifts bool) {
	return Version{Past: base.Past.Without(from.Past.Without(to.Past)).Union(to.Past.Without(from.Past))}, !from.Past.Equal(to.Past)
}

// ShiftedBases returns the places of those three among the Candidates' versions, if their join is the key's base and no one version is.
func (k Key) ShiftedBases(kept []Version) (places []int) {
	for _, at := range k.Plan.Shifted() {
		places = append(places, slices.Index(k.Plan.Candidates, at))
	}
	if places == nil || k.Plan.Unrecorded || k.Base(kept) >= 0 {
		return nil
	}
	base, shifts := Shift(kept[places[0]], kept[places[1]], kept[places[2]])
	if !shifts || k.Base([]Version{base}) < 0 || base.Past.Shared(k.Source.Rejected).Shared(k.Target.Rejected) != nil {
		return nil
	}
	return places
}

// WithRoot adds to two bases their own base, if that is kept. Only it can tell which of the two changed what they differ in.
func WithRoot(bases []int, kept []Version) []int {
	if len(bases) == 2 {
		if root := (Merge{Source: kept[bases[0]], Target: kept[bases[1]]}).Base(kept); root >= 0 {
			return append(bases, root)
		}
	}
	return bases
}

// Outcome is what has become of a key's value.
type Outcome int

// The outcomes.
const (
	Kept   Outcome = iota // it is the target's
	Taken                 // it is the source's
	Joined                // it has the changes of both
)

// Record returns what the target is to store for an outcome, or nil for nothing.
func (k Key) Record(outcome Outcome) *Record {
	switch undo, verdict := k.Plan.Undo != nil, k.Verdict(); {
	case outcome == Kept && (undo || verdict == Skip || verdict == Land):
		return nil // what could have landed, and has not, is as if it were excluded
	case undo:
		return new(k.Revert().Overruled())
	case outcome == Kept && verdict == Note:
		return new(k.Noted())
	case outcome == Kept:
		return new(k.Theirs())
	case outcome == Joined:
		return new(k.Joined())
	case verdict == Land:
		return new(k.Landed())
	}
	return new(k.Ours())
}
