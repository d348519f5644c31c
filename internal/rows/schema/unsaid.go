package schema

import (
	"slices"
)

// A Limited role owns views or SECURITY DEFINER functions, and lacks some rights on tables or views.
type Limited struct {
	Role  string   `json:"role"`
	Owns  []uint32 `json:"owns"`
	Lacks []Right  `json:"lacks"`
}

// A Right is a privilege on one column of a relation, or with a zero Column on any.
type Right struct {
	Relation  uint32 `json:"relation"`
	Privilege string `json:"privilege"`
	Column    uint16 `json:"column,omitempty"`
}

// A Bypass is an overload that an object's stored expressions do not call, though their text might now mean it.
type Bypass struct {
	Caller   uint32 `json:"caller"`
	Function uint32 `json:"function"`
	Partly   bool   `json:"partly"` // another of those expressions does call it
}

// isOfRowSecurity reports whether the Subject is one at all.
func (s Subject) isOfRowSecurity() bool { return s.Limited == nil && s.Bypasses == nil }

// HasLimited reports whether LimitedOwner can return a role.
func (c *Catalog) HasLimited() bool {
	return slices.ContainsFunc(c.Subjects, func(s Subject) bool { return s.Limited != nil })
}

// LimitedOwner returns the role that owns a view or a function, or "" unless that is known to lack some right.
func (c *Catalog) LimitedOwner(o *Object) string {
	for _, s := range c.Subjects {
		if s.Limited != nil && slices.Contains(s.Limited.Owns, o.Serial()) && !c.givenAway(o) {
			return s.Limited.Role
		}
	}
	return ""
}

// Lacks reports whether such a role surely lacks a right. Only main could tell what a branch's own grant gives it.
func (c *Catalog) Lacks(role string, right Right) bool {
	return slices.ContainsFunc(c.Subjects, func(s Subject) bool {
		return s.Limited != nil && s.Limited.Role == role && slices.Contains(s.Limited.Lacks, right)
	}) && !slices.ContainsFunc(c.Grants, func(g Grant) bool { return g.Serial == right.Relation })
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

// joinUnsaid is JoinSubjects for these. A right that either side has, the result has.
func joinUnsaid(ours, theirs *Catalog) (joined []Subject) {
	other := Catalog{Subjects: theirs.Subjects}
	for _, s := range ours.Subjects {
		if l := s.Limited; l != nil {
			lacks := slices.DeleteFunc(slices.Clone(l.Lacks), func(r Right) bool { return !other.Lacks(l.Role, r) })
			joined = append(joined, Subject{Limited: &Limited{l.Role, l.Owns, lacks}})
		}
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
