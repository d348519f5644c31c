package branch

import "slices"

// Common describes the schema that some set of writes comes to. It is that of one instant, or else
// what comes of merging two others. With neither, it is no longer known.
// Its parts may be shared, so a walk must remember those that it has seen.
type Common struct {
	At                 *Instant
	Base, Ours, Theirs *Common
	// Lost may name what is no longer known: a cut in the lineage of one side, which an earlier release did not keep.
	Lost *Cut
}

// SchemaBases say where a merge finds two earlier versions of a definition. They are the same unless the target has left out a change to it.
type SchemaBases struct {
	// Offered has all of the source's changes that the target has been offered. Only a definition that differs from it is offered now.
	Offered *Common
	// Shared has those that the target has too, or that the merge leaves out. It is the base of such a definition.
	Shared *Common
}

// Instants returns those that it is made of.
func (c *Common) Instants() []Instant { return c.instants(map[*Common]bool{}) }

func (c *Common) instants(seen map[*Common]bool) []Instant {
	if c == nil || seen[c] {
		return nil
	}
	seen[c] = true
	if c.At != nil {
		return []Instant{*c.At}
	}
	return slices.Concat(c.Base.instants(seen), c.Ours.instants(seen), c.Theirs.instants(seen))
}
