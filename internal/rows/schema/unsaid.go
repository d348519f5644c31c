package schema

import (
	"slices"
)

// A Bypass is an overload that an object's stored expressions do not call, though their text might now mean it.
type Bypass struct {
	Caller   uint32 `json:"caller"`
	Function uint32 `json:"function"`
	Partly   bool   `json:"partly"` // another of those expressions does call it
}

// isOfRowSecurity reports whether the Subject is one at all.
func (s Subject) isOfRowSecurity() bool {
	return s.Limited == nil && s.Reserved == nil && s.Bypasses == nil && s.Strangers == nil
}

// Bypasses returns those of one object.
func (c *Catalog) Bypasses(caller *Object) (found []Bypass) {
	for _, s := range c.Subjects {
		for _, b := range s.Bypasses {
			if b.Caller == caller.Serial() {
				found = append(found, b)
			}
		}
	}
	return found
}

// joinUnsaid is JoinSubjects for the entries that are not of row security.
func joinUnsaid(ours, theirs *Catalog) []Subject {
	joined := joinRights(ours, theirs)
	if a, b := ours.strangers(), theirs.strangers(); a != nil && b != nil {
		joined = append(joined, Subject{Strangers: &Strangers{union(a.Own, b.Own)}})
	}
	var all, bypasses []Bypass
	for _, s := range slices.Concat(ours.Subjects, theirs.Subjects) {
		all = append(all, s.Bypasses...)
	}
	for i, b := range all {
		// If both sides have the overload and only one has the note, the same text may mean the overload in the other.
		isOverload := func(f *Function) bool { return f.Serial() == b.Function }
		inBoth := slices.ContainsFunc(ours.Functions, isOverload) && slices.ContainsFunc(theirs.Functions, isOverload)
		b.Partly = b.Partly || inBoth && !slices.Contains(all[:i], b) && !slices.Contains(all[i+1:], b)
		if !slices.Contains(bypasses, b) {
			bypasses = append(bypasses, b)
		}
	}
	if bypasses != nil {
		joined = append(joined, Subject{Bypasses: bypasses})
	}
	return joined
}
