package schema

import "slices"

// A Limited role owns views or SECURITY DEFINER functions, and is no superuser.
type Limited struct {
	Role string   `json:"role"`
	Owns []uint32 `json:"owns"`
	Has  []uint32 `json:"has"` // the OIDs of the roles whose rights it has, with zero for PUBLIC
}

// Reserved says who holds a privilege on some objects. Every Limited role has a right that no entry with a zero Column lists.
type Reserved struct {
	Privilege string   `json:"privilege"`
	Column    uint16   `json:"column"` // zero for the whole object
	Holders   []uint32 `json:"holders"`
	Objects   []uint32 `json:"objects"` // sorted: their serials, or for schemas and partitions their OIDs
}

// A Right is a privilege on an object. On a relation it is for one column, or with a zero Column for any.
type Right struct {
	Object    uint32
	Privilege string
	Column    uint16
}

func (r Reserved) lists(right Right) bool {
	_, found := slices.BinarySearch(r.Objects, right.Object)
	return found && r.Privilege == right.Privilege
}

func (l *Limited) holds(r Reserved) bool {
	return slices.ContainsFunc(r.Holders, func(holder uint32) bool { return slices.Contains(l.Has, holder) })
}

func (c *Catalog) reserved() []Reserved {
	for _, s := range c.Subjects {
		if s.Reserved != nil {
			return s.Reserved
		}
	}
	return nil
}

func (c *Catalog) limited(matches func(*Limited) bool) *Limited {
	for _, s := range c.Subjects {
		if s.Limited != nil && matches(s.Limited) {
			return s.Limited
		}
	}
	return nil
}

// HasLimited reports whether LimitedOwner can return a role.
func (c *Catalog) HasLimited() bool { return c.reserved() != nil }

// LimitedOwner returns the role that owns a view or a function, or "" unless that is known to lack some right.
func (c *Catalog) LimitedOwner(o *Object) string {
	l := c.limited(func(l *Limited) bool { return slices.Contains(l.Owns, o.Serial()) })
	if l == nil || c.givenAway(o) || !slices.ContainsFunc(c.reserved(), func(r Reserved) bool { return r.Column == 0 && !l.holds(r) }) {
		return ""
	}
	return l.Role
}

// Lacks reports whether such a role surely lacks a right.
func (c *Catalog) Lacks(role string, right Right) (lacks bool) {
	l := c.limited(func(l *Limited) bool { return l.Role == role })
	if l == nil {
		return false
	}
	for _, r := range c.reserved() {
		if !r.lists(right) {
			continue
		}
		if (r.Column == 0 || right.Column == 0 || r.Column == right.Column) && l.holds(r) {
			return false
		}
		lacks = lacks || r.Column == 0
	}
	return lacks && !slices.ContainsFunc(c.Grants, func(g Grant) bool { return c.bearsOn(g, right.Object) })
}

// bearsOn reports whether a branch's own grant may have changed the rights on an object. Only main could tell how.
func (c *Catalog) bearsOn(g Grant, object uint32) bool {
	switch {
	case g.Defaults != "", g.Birth != nil, g.Members != "", g.After == keptByOwner:
		return false
	case g.Serial == 0:
		return slices.ContainsFunc(c.Schemas, func(n *Namespace) bool { return n.OID == object && n.Name == g.Part.Schema })
	case g.Part != nil:
		table := c.Table(*g.Part)
		return table != nil && slices.ContainsFunc(table.Partitions, func(p Partition) bool { return p.OID == object })
	case g.Serial == object:
		return true
	}
	return g.givesAway() && slices.ContainsFunc(c.Sequences, func(s *Sequence) bool { // which goes with its table
		return s.Serial() == object && s.OwnerTable != nil && c.Table(*s.OwnerTable) != nil && c.Table(*s.OwnerTable).Serial() == g.Serial
	})
}

// joinRights is JoinSubjects for these. A right that either side has, the result has.
func joinRights(ours, theirs *Catalog) (joined []Subject) {
	for _, s := range ours.Subjects {
		if s.Limited == nil {
			continue
		}
		if other := theirs.limited(func(l *Limited) bool { return l.Role == s.Limited.Role }); other != nil {
			joined = append(joined, Subject{Limited: &Limited{other.Role, s.Limited.Owns, union(s.Limited.Has, other.Has)}})
		}
	}
	sides := map[Right]int{}
	for side, c := range []*Catalog{ours, theirs} {
		for _, r := range c.reserved() {
			for _, object := range r.Objects {
				sides[Right{object, r.Privilege, r.Column}] |= 1 << side
			}
		}
	}
	var reserved []Reserved
	for _, r := range slices.Concat(ours.reserved(), theirs.reserved()) {
		r.Objects = slices.DeleteFunc(slices.Clone(r.Objects), func(object uint32) bool { return r.Column == 0 && sides[Right{object, r.Privilege, 0}] != 0b11 })
		if i := slices.IndexFunc(reserved, func(o Reserved) bool {
			return o.Privilege == r.Privilege && o.Column == r.Column && slices.Equal(o.Holders, r.Holders)
		}); i >= 0 {
			reserved[i].Objects = union(reserved[i].Objects, r.Objects)
		} else if len(r.Objects) > 0 {
			reserved = append(reserved, r)
		}
	}
	if reserved == nil {
		return nil
	}
	return append(joined, Subject{Reserved: reserved})
}
