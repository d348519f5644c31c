package branch

import "slices"

// NoSharedBase is the detail of a conflict that cannot be joined because of what was left out.
const NoSharedBase = "an earlier merge left out a change to this, so the two sides have no base in common"

// BaseInDoubt is the detail of one that cannot be joined because of the routes by which the sides took what they share.
const BaseInDoubt = "each side has taken a merge that the other lacks, which leaves the base in doubt"

// HidesOmitted is the detail of a conflict that Merge.Buried causes.
const HidesOmitted = "the merge brings an earlier change to this, under a later one that was left out or joined alone; ours holds both"

// Gap is part of a branch's writes that another has received and never seen, because a merge left them
// out or was undone. No merge offers them again. Nor does the other branch know them, so it overwrites none unasked.
type Gap struct {
	From *Cut     `cbor:"1,keyasint,omitempty"` // the writes are after this, if it is set
	To   *Cut     `cbor:"2,keyasint"`           // and in this
	Of   Omission `cbor:"3,keyasint"`
	// Owed means that nobody declined them. They are an ancestor's, which a merge left for later, and had to cover to record what followed.
	Owed bool `cbor:"9,keyasint,omitempty"`
}

// Postponed reports whether a later merge can still land the writes. Until then they do not count as received.
func (g Gap) Postponed() bool { return g.Owed && g.Of.Separable }

// Within returns the part of g that lies in another stretch of its branch, and whether there is any.
func (g Gap) Within(other Gap) (Gap, bool) {
	if g.To.Branch != other.To.Branch {
		return g, false
	}
	if other.From != nil && (g.From == nil || other.From.Covers(g.From)) {
		g.From = other.From
	}
	if !other.To.Covers(g.To) {
		g.To = other.To
	}
	return g, g.From == nil || !g.From.Covers(g.To)
}

// Omission says what a merge left out.
type Omission struct {
	All    bool        `cbor:"1,keyasint,omitempty"` // every row, file and object
	Tables []uint32    `cbor:"2,keyasint,omitempty"` // the rows of these, by serial
	Names  []Exclusion `cbor:"3,keyasint,omitempty"` // files and objects
	Pieces []Piece     `cbor:"4,keyasint,omitempty"`
	// Filled is only in a merge's report. These pieces, which earlier merges left out, are no gaps of the target's after it.
	Filled []Piece `cbor:"15,keyasint,omitempty"`
	// Partial names those of Tables of which only a few rows did not land as they were.
	Partial []PartialTable `cbor:"16,keyasint,omitempty"`
	// Chosen are the tables without a key in which a choice settled a row, or a trigger or rule may have kept one out. That leaves no gap.
	Chosen []uint32 `cbor:"30,keyasint,omitempty"`
	// Separable says that what a Since left out has no change to the schema, and that none of it has landed in a whole table.
	Separable bool `cbor:"23,keyasint,omitempty"`
	// Definitions are the tables whose changes of definition were left out, if there were any. Pieces lacks those that were undone again.
	Definitions []uint32 `cbor:"25,keyasint,omitempty"`
	// Settled are the keys of the pieces that a gap with Definitions has had, and that were filled. Those changes stood at its end.
	Settled []string `cbor:"41,keyasint,omitempty"`
	// Over are the cuts that a Since left out, if changes that were built on them have been joined alone or left out.
	Over []*Cut `cbor:"24,keyasint,omitempty"`
	// Alone says that the merge had no exclusion and no choice, so all that it left out of Tables and Names is what Over holds.
	Alone bool `cbor:"33,keyasint,omitempty"`
	// Mixed is only in a revert's report. It has every key that both the revert and its plan's Foreign wrote, or is nil if those are not known.
	Mixed *Omission `cbor:"31,keyasint,omitempty"`
	// Overwritten is only in a revert's report too. It has the keys at which that replaced a version from after the merge that it undoes.
	Overwritten *Omission `cbor:"42,keyasint,omitempty"`
	// Made is set in the gap of a revert. The versions that the reverted merge wrote as its target's own, such as joins, are in the gap too.
	// If that was a redo, so are those of the merges that it repeats.
	Made []Made `cbor:"32,keyasint,omitempty"`
}

// Made identifies the versions that one merge wrote.
type Made struct {
	Branch   ID      `cbor:"1,keyasint"`
	Xid      uint64  `cbor:"2,keyasint,omitempty"` // zero if it wrote no rows
	Revealed Version `cbor:"3,keyasint,omitempty"` // or no files and objects
	// Later is what Branch wrote itself between the merge and its revert, at the keys where the revert replaced such a version.
	Later *Gap `cbor:"4,keyasint,omitempty"`
}

// PartialTable has digests of the keys of those rows.
type PartialTable struct {
	Serial uint32   `cbor:"1,keyasint"`
	Layout uint64   `cbor:"2,keyasint"` // a digest of the key's columns, since Keys mean nothing once those change
	Keys   []uint64 `cbor:"3,keyasint"`
}

// Piece is a change to one part of a schema that was left out. A digest is empty where there is no such part.
type Piece struct {
	Key     string `cbor:"1,keyasint"`
	Offered string `cbor:"2,keyasint,omitempty"` // a digest of its definition with the change
	Kept    string `cbor:"3,keyasint,omitempty"` // and without
}

// Empty reports whether nothing was left out.
func (o Omission) Empty() bool { return !o.Lost() && len(o.Definitions) == 0 }

// Lost reports whether anything was left out that the source showed.
func (o Omission) Lost() bool { return o.All || len(o.Tables)+len(o.Names)+len(o.Pieces) > 0 }

// HasTable reports whether a table's rows were left out.
func (o Omission) HasTable(serial uint32) bool { return o.All || slices.Contains(o.Tables, serial) }

// Gaps are those of one side of a merge, in any number of branches.
type Gaps []Gap

// Where returns those that left something out.
func (g Gaps) Where(left func(Omission) bool) (gaps Gaps) {
	for _, gap := range g {
		if left(gap.Of) {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// Whole returns those that left everything out.
func (g Gaps) Whole() Gaps { return g.Where(func(o Omission) bool { return o.All }) }

// Hide reports whether one of them leaves out all of a stretch.
func (g Gaps) Hide(stretch Gap) bool {
	return slices.ContainsFunc(g, func(gap Gap) bool {
		return gap.Of.All && gap.To.Covers(stretch.To) && (gap.From == nil || stretch.From != nil && stretch.From.Covers(gap.From))
	})
}

// Pieces returns those of them all.
func (g Gaps) Pieces() (pieces []Piece) {
	for _, gap := range g {
		pieces = append(pieces, gap.Of.Pieces...)
	}
	return pieces
}

// InTable returns those that left out a table's rows.
func (g Gaps) InTable(serial uint32) Gaps {
	return g.Where(func(o Omission) bool { return o.HasTable(serial) })
}

// Common describes the schema that both sides of a merge have. It is that of one instant, or else
// what comes of merging two others. With neither, it is no longer known.
// Its parts may be shared, so a walk must remember those that it has seen.
type Common struct {
	At                 *Instant
	Base, Ours, Theirs *Common
	Only               []Piece // if set, it is Theirs with just these changes of Ours, and has no Base
	// Lost may name what is no longer known: a cut in the lineage of one side, which an earlier release did not keep.
	Lost *Cut
}

// Unshared are pieces that the source has left out, and that the target may never have been offered.
type Unshared struct {
	Pieces []Piece
	// Before is what the two sides share from before the cuts that brought them. It is nil if the target has nothing of those cuts.
	Before  *Common
	Blurred bool // Before has some of those cuts all the same
}

// BarsJoins reports whether the versions in one of the target's gaps are no base. They are one if the target
// has joined all of them but what the merge's Since holds, which it leaves out again.
func (m *Merge) BarsJoins(o Omission) bool {
	return !m.Options.Combine || m.Since == nil || !o.Alone || len(o.Over) == 0 || o.Over[0].Rows.Marker != m.Since.Cut.Rows.Marker
}

// Bases returns the instants that a merge reads as its base, or to find the schema of that.
func (m *Merge) Bases() []Instant {
	all := slices.Concat(m.Common.Instants(), m.HadCommon.Instants(), m.WithoutSince.Instants(), m.Partway.Instants(), m.Buried)
	for _, agreed := range m.Agreed {
		if id := agreed.View.Branch; id != m.Source.Branch && id != m.Target.Branch && !m.Source.DescendsFrom(id) && !m.Target.DescendsFrom(id) {
			all = append(all, agreed)
		}
	}
	for _, unshared := range m.Unshared {
		all = append(all, unshared.Before.Instants()...)
	}
	return all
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
