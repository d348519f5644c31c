package ddl

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A change is found as a difference from the base. That misses one kind: a side's own change, where the base has an equal
// one of somebody else's. If the other side has undone that one, its undoing would win over a change that it never saw.
//
// Two equal changes come into one past only by a merge that meets both. That merge leaves a schema.Echo, which travels like
// any change. So a side that has an echo which the base lacks has written that piece, whatever its value.

// unsharedEchoes returns those that only one side has.
func (m *Merge) unsharedEchoes(side, other []schema.Echo) []schema.Echo {
	return slices.DeleteFunc(slices.Clone(side), func(e schema.Echo) bool { return slices.Contains(m.Base.Echoes, e) || slices.Contains(other, e) })
}

// mergeEchoes finds what each side has written in that way, and returns those of the merged schema, but for the merge's own.
func (m *Merge) mergeEchoes() []schema.Echo {
	m.ourEchoes = m.unsharedEchoes(m.Ours.Echoes, m.Theirs.Echoes)
	m.theirEchoes = append(m.unsharedEchoes(m.Theirs.Echoes, m.Ours.Echoes), m.LaterEchoes...)
	kept := slices.DeleteFunc(slices.Clone(m.Theirs.Echoes), func(e schema.Echo) bool {
		return slices.Contains(m.Base.Echoes, e) && !slices.Contains(m.Ours.Echoes, e) // its merge was reverted
	})
	return append(kept, m.ourEchoes...)
}

// NewEchoes returns those that the target gains: the merge's own, and those that the source brings from merges elsewhere.
func (m *Merge) NewEchoes() []schema.Echo { return slices.Concat(m.ourEchoes, m.Echoed) }

func echoes(all []schema.Echo, key string) bool {
	return slices.ContainsFunc(all, func(e schema.Echo) bool { return e.Key == key })
}

// echoesWithin reports whether ours has one for a piece of a table.
func (m *Merge) echoesWithin(table string) bool {
	return slices.ContainsFunc(m.ourEchoes, func(e schema.Echo) bool { return strings.HasPrefix(e.Key, table+" ") })
}

// heedEchoes returns what to merge one thing from, as trueBase does. It reports a conflict if one side has changed
// the thing and the other has an echo of it.
func heedEchoes[T comparable](m *Merge, k kind[T], s *sides[T]) T {
	var none T
	if s.base == s.ours && s.base == s.theirs || m.Joining || m.survey != nil || k.divisible && s.ours != none && s.theirs != none {
		return s.base
	}
	key, base, ours, theirs := keyOf(m, k, s), k.text(s.base), k.text(s.ours), k.text(s.theirs)
	switch {
	case ours == theirs:
		if ours != base {
			m.Echoed = append(m.Echoed, schema.Echo{Key: key, Merge: m.ID})
		}
		return s.base
	case ours == base && echoes(m.ourEchoes, key), theirs == base && echoes(m.theirEchoes, key):
	default:
		return s.base
	}
	item := s.ours
	if item == none {
		item = s.theirs
	}
	const detail = "two branches made the same change to this, and one side has changed it again after seeing only one of them"
	if m.conflict(k.table, k.label(item), detail, base, ours, theirs, true, true) == branch.Ours {
		return s.theirs
	}
	return s.ours
}
