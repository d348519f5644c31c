package shard

import (
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// Claim says that a door is about to write a branch's rows. A branch's RowWriter
// only moves from none, to one, to several.
type Claim struct {
	Branch branch.ID        `cbor:"1,keyasint"`
	Writer branch.RowWriter `cbor:"2,keyasint"`
}

// PassesFreeze reports whether an encoded command is a Claim, or opens the reign that one needs. SQL goes on during a backup,
// so those must too. A restored shard may therefore lack the claim of a branch whose rows have been written.
// A Settle passes too, since a read may need one, and none can tell that a restored shard lacks it. So does an Admit, for a database that restarts meanwhile.
func PassesFreeze(encoded []byte) bool {
	const longest = 64
	if len(encoded) > longest {
		return false
	}
	c, _ := decodeCommand(encoded)
	return c.Claim != nil || c.Open || c.Settle != 0 || c.Admit != nil
}

// RowsOf is the name by which a branch's RowWriter is watched, so that writes to its files end no such watch.
func RowsOf(id branch.ID) branch.ID { return id | 1<<63 }

// withRows returns the names of both kinds of watch on each branch.
func withRows(ids ...branch.ID) (watched []branch.ID) {
	for _, id := range ids {
		watched = append(watched, id, RowsOf(id))
	}
	return watched
}

func (s *step) claim(c *Claim) error {
	b := s.Branch(c.Branch)
	switch {
	case b.Fenced:
		return branch.ErrDiscarded
	case b.RowWriter == branch.NoRowWriter:
		b.RowWriter = c.Writer
	case b.RowWriter != c.Writer && !fault.Planted("skip-claim"):
		b.RowWriter = branch.SeveralRowWriters
	}
	s.save(c.Branch, &b)
	return nil
}
