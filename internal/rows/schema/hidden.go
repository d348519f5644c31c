package schema

import (
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/tinedb/tine/internal/base/lazy"
)

// Main's migrations ask the catalogs for a bare name, and skip their own object if any schema has one. So nothing that
// Tine makes in the user's database for a branch may have a name of the user's: see hidden.sql in package rowstore.

const (
	hiddenPrefix = "tine__"
	longestName  = 63 // bytes, in PostgreSQL
)

// Hidden returns the name under which Tine makes a branch's type, sequence or constraint, or a copy of a function.
// It holds the user's own, so that a message can be put right with no catalog, unless that is too long.
func Hidden(name string) string {
	if len(hiddenPrefix+name) > longestName {
		return fmt.Sprintf("%s%.16x", hiddenPrefix, sha256.Sum256([]byte(name)))
	}
	return hiddenPrefix + name
}

// hiddenMark matches what Hidden has added to a name, or the whole of what it has made of a long one.
var hiddenMark = lazy.Compile(`\b` + hiddenPrefix + `(?:[0-9a-f]{32}\b)?`)

// Unhide puts the user's names back in a message. It asks long, which may be nil, for each that Hidden could not hold.
func Unhide(message string, long func(hidden string) string) string {
	return hiddenMark.ReplaceAllStringFunc(message, func(mark string) string {
		switch {
		case mark == hiddenPrefix:
			return ""
		case long == nil:
			return mark
		}
		return cmp.Or(long(mark), mark)
	})
}

// LongNames returns the names that Hidden cannot hold, and those that look like its digests, by what it makes of each.
func (c *Catalog) LongNames() map[string]string {
	long := map[string]string{}
	note := func(name string) {
		if hidden := Hidden(name); hiddenMark.FindString(hidden) == hidden {
			long[hidden] = name
		}
	}
	for _, f := range c.Functions {
		note(f.Name.Name)
	}
	for _, s := range c.Sequences {
		note(s.Name.Name)
	}
	for _, move := range c.Moved {
		note(move.From.Name)
	}
	for _, t := range c.Types {
		note(t.Name.Name)
		if t.Domain != nil {
			for _, check := range t.Domain.Checks {
				note(check.Name)
			}
		}
	}
	return long
}

// Unhide is the function of that name, for this catalog's objects.
func (c *Catalog) Unhide(message string) string {
	return Unhide(message, func(hidden string) string { return c.LongNames()[hidden] })
}
