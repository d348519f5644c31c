package ancestry

import "slices"

// Verdict is what a merge does to a key unless it is told otherwise.
type Verdict int

// The verdicts.
const (
	Skip     Verdict = iota // the target has all that the source offers
	Note                    // the target keeps its value, and stores Noted to remember a choice of the source's
	Land                    // the source's version replaces the target's, with Landed
	Conflict                // which Ours, Theirs or Joined can settle
)

func (v Verdict) String() string { return [...]string{"skip", "note", "land", "conflict"}[v] }

// Merge is one key of a merge. Its methods that return a Record give what the target is to store with its new version.
type Merge struct {
	Source, Target Version
	Since          Version  // the key at the cut whose changes are left out, if there is one
	After          Position // as in Record
}

// leftOut returns the writes that the source has, and that must not reach the target.
func (m Merge) leftOut() Past {
	if m.Since.In(m.Target.Past) {
		return nil
	}
	return m.Since.Past.Without(m.Target.Past)
}

// LeavesOut reports whether the source's version was built on a change that must not land.
func (m Merge) LeavesOut() bool { return m.leftOut() != nil }

// settled returns the writes that the merge is not to bring.
func (m Merge) settled() Past { return m.Target.Past.Union(m.leftOut()) }

// Verdict applies the rule.
func (m Merge) Verdict() Verdict {
	whole, overwrites := m.leftOut() == nil, m.Target.In(m.Source.Past)
	switch {
	case m.Target.Past.Union(m.Since.Past).Holds(m.Source.Past):
		return Skip
	case m.Source.In(m.settled()), whole && m.Source.isCopyOfSame(m.Target):
		if whole && m.Source.hasChoiceUnknownTo(m.Target.Past) {
			return Note
		}
		return Skip
	case !whole:
		return Conflict
	case overwrites:
		return Land
	}
	switch ours, theirs := m.Source.followsFrom(m.Target.Past), m.Target.followsFrom(m.Source.Past); {
	case ours == theirs:
		return Conflict
	case ours:
		return Note
	}
	return Land
}

func (m Merge) copyOf(kept Version, chosen bool, past Past) Record {
	return Record{Past: past, Copies: kept.copied(chosen), After: m.After, Rejected: m.rejected(nil)}
}

// rejected returns the Rejected of a new version, which overrules some more.
func (m Merge) rejected(more Past) (hull Past) {
	for _, r := range m.Source.Rejected.Union(m.Target.Rejected, more) {
		if last := len(hull) - 1; last >= 0 && hull[last].Branch == r.Branch {
			hull[last].Through = r.Through
		} else {
			hull = append(hull, r)
		}
	}
	return hull
}

// choose returns the record of a choice of one side's version, over the rest of some past.
func (m Merge) choose(kept Version, past Past) Record {
	record := m.copyOf(kept, true, past)
	record.Rejected = m.rejected(past.Without(kept.Past))
	return record
}

// Landed is for the verdict Land. If the target's version was a choice, the new one stands by it.
func (m Merge) Landed() Record {
	record := m.copyOf(m.Source, m.Target.hasChoiceUnknownTo(m.Source.Past), m.Target.Past.Union(m.Source.Past))
	if record.Copies[0].Chosen {
		record.Copies[0].Repeats = m.Target.choice()
	}
	return record
}

// Restated is for a key that a merge writes without changing it, as when it gives a file a new time.
func (m Merge) Restated() Record { return m.copyOf(m.Target, false, m.Target.Past) }

// Noted is for the verdict Note. It is a new choice only if the source has something to learn from it, so two branches that merge back
// and forth come to rest. Otherwise it is what Land would store, as it does once reclaim has hidden that the two hold one value.
func (m Merge) Noted() Record {
	if m.Target.In(m.Source.Past) {
		return m.Landed()
	}
	record := m.copyOf(m.Target, true, m.Target.Past.Union(m.Source.Past))
	record.Copies[0].Again = m.Source.isCopyOfSame(m.Target) // the source has chosen that value too
	return record
}

// Ours is for a choice of the source's version, which brings along all that it was built on.
func (m Merge) Ours() Record {
	return m.choose(m.Source, m.Target.Past.Union(m.Source.Past))
}

// Theirs is for a choice of the target's. It rejects only what was offered, so what Since leaves out can still come.
func (m Merge) Theirs() Record {
	return m.choose(m.Target, m.Joined().Past)
}

// Absorbed is Theirs for a file of a git repository, whose join has put the source's change elsewhere.
func (m Merge) Absorbed() Record {
	record := m.Theirs()
	record.Copies[0].Absorbed = true
	if earlier := m.Target.Copies; len(earlier) == maxCopies && earlier[0].Absorbed {
		record.Copies = earlier // the oldest may be the only one that other branches have
	}
	return record
}

// Equal is for two sides that have made the same change, where that is no conflict: in files and objects, but not in rows.
// It is a choice of theirs, but for a revert, which must not undo what the source wants too.
func (m Merge) Equal() Record {
	record := m.copyOf(m.Target, true, m.Joined().Past)
	record.Copies[0].Again = true
	return record
}

// Base returns the first of some versions from which the two sides can be joined, or -1.
// They may come from anywhere: a wrong one is never taken.
func (m Merge) Base(kept []Version) int {
	return slices.IndexFunc(kept, func(v Version) bool {
		// If the target has a copy of what Since holds, the base may have come by either route.
		return m.isBase(v, m.settled()) || !m.undoesSince() && m.isBase(v, m.Target.Past.Union(m.Since.Past))
	})
}

// undoesSince reports whether the source has given back a choice that Since holds, and of which the target has only what was kept.
// A version with what that rejected is then no base: the join would claim those writes, and not land them.
func (m Merge) undoesSince() bool {
	return m.Since.hasChoiceUnknownTo(m.Target.Past) && !m.Source.Past.Holds(m.Since.Past) && !m.LeavesOut()
}

// CrossedBases is for two sides that have each taken the other, and so have no Base. It finds two versions that both have, and that
// between them hold all that is shared. A join is right only if each of them gives the same result. The model does not cover that.
func (m Merge) CrossedBases(kept []Version) (a, b int, found bool) {
	shared := m.Source.Past.Shared(m.settled())
	for a := range kept {
		for b := range a {
			if m.BothHave(kept[a]) && m.BothHave(kept[b]) && kept[a].Past.Union(kept[b].Past).Holds(shared) {
				return a, b, true
			}
		}
	}
	return 0, 0, false
}

// BothHave reports whether the source has a version, and the target all of it that the merge may bring.
func (m Merge) BothHave(v Version) bool { return v.In(m.Source.Past) && v.In(m.settled()) }

func (m Merge) isBase(v Version, settled Past) bool {
	return v.In(m.Source.Past) && v.In(settled) && v.Past.Holds(m.Source.Past.Shared(settled))
}

// Joined is for the target's value with the source's changes since the Base.
func (m Merge) Joined() Record {
	return Record{Past: m.Target.Past.Union(m.Source.Past.Without(m.settled())), After: m.After, Rejected: m.rejected(nil)}
}

// Revert is one key of a revert.
type Revert struct {
	Before, Merged, Now Version // the target's: before the merge, as that left it, and now
	After               Position
}

// Conflicts reports whether the key has changed since the merge.
func (r Revert) Conflicts() bool {
	later := r.Now.Past
	for _, c := range r.Now.Copies {
		if c.Again && !r.Merged.Past.Holds(later) {
			return true
		}
		later = c.Past
	}
	// The second fails if the target has forgotten the merge, and then chosen a version from before it.
	return !r.Now.In(r.Merged.Past) || !r.Merged.In(r.Now.Past)
}

// Unchanged is for a key at which the merge kept the target's value, and that has not changed since. It is the earlier version again.
func (r Revert) Unchanged() Record {
	return Record{Past: r.Now.Past.Union(r.Before.Past), Copies: r.Before.copied(true), After: r.After, Rejected: r.Now.Rejected}
}

// Overruled is for a revert, which is the target's verdict on the merged changes.
func (r Revert) Overruled() Record {
	return Record{Past: r.Now.Past, After: r.After, Rejected: r.Now.Rejected}
}
