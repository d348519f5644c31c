package schema

import (
	"slices"
	"strings"
)

// A Subject is a role whom some tables' row security binds, and as whom PostgreSQL runs something. It names objects by their serials.
// A Catalog that has row security also has a Subject with no Role, unless release 0.5.0 or earlier took its cut.
// That one lists every table that has a partition with row security.
type Subject struct {
	Role string `json:"role,omitempty"`
	// Owns lists its views and functions, and the tables of which it owns any part.
	Owns []uint32 `json:"owns,omitempty"`
	// Tables bind it. So do some partitions of each of Partitioned, when they are read by their own names.
	Tables      []uint32 `json:"tables,omitempty"`
	Partitioned []uint32 `json:"partitioned,omitempty"`
	// OwnersUnknown is set in the only Subject of an earlier release's cut, which the upgrade made from the partitions that it found.
	OwnersUnknown bool `json:"owners_unknown,omitempty"`

	// An entry that has one of these has nothing else, and no bearing on row security. A cut notes it in the same way.
	Limited   *Limited   `json:"limited,omitempty"`
	Reserved  []Reserved `json:"reserved,omitempty"`
	Bypasses  []Bypass   `json:"bypasses,omitempty"`
	Strangers *Strangers `json:"strangers,omitempty"`
}

// Strangers are the owners whom row security would bind on some other owner's table, if a branch enabled it.
// Every cut since release 0.7.0 has this entry.
type Strangers struct {
	Own []uint32 `json:"own"`
}

// strangers returns nil if they are not known.
func (c *Catalog) strangers() *Strangers {
	for _, s := range c.Subjects {
		if s.Strangers != nil {
			return s.Strangers
		}
	}
	return nil
}

// HasSecured reports whether a branch has enabled the row security of some table.
func (c *Catalog) HasSecured() bool {
	return slices.ContainsFunc(c.Tables, func(t *Table) bool { return t.Secured })
}

// Anyone stands for an owner who is not known, and whom all row security is therefore taken to bind. No role has this name.
const Anyone = "public"

// BoundOwner returns the role that owns an object, or "" if no row security binds that role.
func (c *Catalog) BoundOwner(o *Object) (role string) {
	if c.ownersUnknown() || c.hasSubjects() && c.givenAway(o) {
		return Anyone
	}
	if c.HasSecured() && (c.givenAway(o) || slices.Contains(c.strangers().Own, o.Serial())) {
		return Anyone
	}
	for _, s := range c.Subjects {
		switch {
		case !slices.Contains(s.Owns, o.Serial()):
		case role != "": // two sides of a merge disagree
			return Anyone
		default:
			role = s.Role
		}
	}
	return role
}

// MayBindOwners reports whether BoundOwner can return a role.
func (c *Catalog) MayBindOwners() bool {
	return c.ownersUnknown() || slices.ContainsFunc(c.Subjects, func(s Subject) bool { return s.Role != "" }) ||
		c.HasSecured() && (len(c.strangers().Own) > 0 || slices.ContainsFunc(c.Grants, Grant.givesAway))
}

func (c *Catalog) hasSubjects() bool { return slices.ContainsFunc(c.Subjects, Subject.isOfRowSecurity) }

func (c *Catalog) ownersUnknown() bool {
	noted := c.hasSubjects()
	if len(c.Subjects) > 0 && c.Subjects[0].OwnersUnknown && !slices.ContainsFunc(c.Subjects[1:], Subject.isOfRowSecurity) {
		return true
	}
	return slices.ContainsFunc(c.Tables, func(t *Table) bool {
		switch {
		case !t.RowSecurity:
			return false
		case t.Secured && c.strangers() == nil, !t.Secured && !noted: // an earlier release took the cut
			return true
		}
		return c.givenAway(&t.Object)
	})
}

// givenAway reports whether a branch has changed an object's owner. Only main could tell what that role may see.
func (c *Catalog) givenAway(o *Object) bool {
	return slices.ContainsFunc(c.Grants, func(g Grant) bool { return g.Serial == o.Serial() && g.givesAway() })
}

const keptByOwner = "OWNER TO CURRENT_USER"

func (g Grant) givesAway() bool {
	return strings.HasPrefix(g.After, "OWNER TO ") && g.After != keptByOwner
}

// Binds reports whether a table's row security applies to a result of BoundOwner. With partition set, it is asked of the table's partitions.
func (c *Catalog) Binds(role string, table *Table, partition bool) bool {
	if role == "" || !partition && !table.RowSecurity {
		return false
	}
	return role == Anyone && !partition || slices.ContainsFunc(c.Subjects, func(s Subject) bool {
		bound := s.Tables
		if partition {
			bound = s.Partitioned
		}
		return (role == Anyone || role == s.Role) && slices.Contains(bound, table.Serial())
	})
}

// JoinSubjects returns those of a schema that has objects of two others. Whoever is bound in either stays so.
func JoinSubjects(ours, theirs *Catalog) []Subject {
	joined := slices.DeleteFunc(slices.Clone(ours.Subjects), func(s Subject) bool { return !s.isOfRowSecurity() })
	for _, s := range theirs.Subjects {
		if !s.isOfRowSecurity() {
			continue
		}
		i := slices.IndexFunc(joined, func(other Subject) bool { return other.Role == s.Role })
		if i < 0 {
			joined = append(joined, s)
			continue
		}
		was := joined[i]
		joined[i] = Subject{
			Role: s.Role, Owns: union(was.Owns, s.Owns), Tables: union(was.Tables, s.Tables), Partitioned: union(was.Partitioned, s.Partitioned),
			OwnersUnknown: was.OwnersUnknown && s.OwnersUnknown,
		}
	}
	return append(joined, joinUnsaid(ours, theirs)...)
}

func union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
