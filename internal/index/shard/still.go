package shard

import "github.com/tinedb/tine/internal/branch"

// ErrStill means that the branch's writers must wait for a rebase.
var ErrStill = &branch.Error{Code: "still", Message: "the branch is being rebased"}

// Still makes a branch's commits wait while a hold stands, but for those that say that they pass. A branch keeps the greatest hold that it has been sent.
type Still struct {
	Branch branch.ID   `cbor:"1,keyasint"`
	Hold   branch.Hold `cbor:"2,keyasint"`
}

func (s *step) holdStill(c *Still) {
	if b := s.Branch(c.Branch); !b.Fenced {
		b.Still = max(b.Still, c.Hold)
		s.save(c.Branch, &b)
	}
}
