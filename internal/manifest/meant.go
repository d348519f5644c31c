package manifest

import (
	"context"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Meant has the handles that a call means by some of its names. A name is free once its branch has gone, and may be another's by now.
type Meant map[string]uint64

type meantKey struct{}

// Meaning returns a context whose commands are refused if one of those names has passed to another branch. A discard leaves that one alone.
func Meaning(ctx context.Context, meant Meant) context.Context {
	return context.WithValue(ctx, meantKey{}, meant)
}

// checkMeant judges the commands that a call begins with, as they are applied.
func (s *State) checkMeant(c *Command) *branch.Error {
	passed := func(name string) bool {
		n, id := s.names[name], c.Meant[name]
		return n != nil && id != 0 && n.Handle() != branch.ID(id)
	}
	if c.Discard != nil {
		c.Discard = slices.DeleteFunc(c.Discard, passed)
	}
	if c.Fork == nil && c.Renew == nil && c.AcceptLoss == nil && c.Intend == nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(c.Meant)) {
		if passed(name) {
			return branch.ErrNotFound.Withf("the branch %q that was meant is gone, and another has taken its name", name)
		}
	}
	return nil
}
