package rowstore

import (
	"slices"
	"strings"
)

// Declined reports whether the source may know of rows of this table that it was never given.
// A mistaken yes costs only a conflict, so schemas are ignored, and any pattern matches.
func (l *landing) Declined() bool {
	return slices.ContainsFunc(l.declined, func(name string) bool {
		last := name[strings.LastIndexByte(name, '.')+1:]
		return strings.ContainsAny(name, `*?[{"`) || strings.EqualFold(last, l.Theirs.Name.Name) || name == l.Theirs.Name.Name
	})
}
