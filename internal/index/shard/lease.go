package shard

import (
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// Holder names a process that caches files. Zero is nobody.
type Holder uint64

// Lease lets its holder cache a branch's files: while it stands, the shard
// refuses everyone else's writes to them. Only time can take a lease from a
// holder that does not answer, and time is the leader's business.
type Lease struct {
	Branch  branch.ID      `cbor:"1,keyasint"`
	Holder  Holder         `cbor:"2,keyasint"`
	Granted branch.Version `cbor:"3,keyasint,omitempty"` // so that a late release cannot end a newer lease
}

// Holds reports whether the lease still stands.
func (b *Branch) Holds(l Lease) bool { return slices.Contains(b.Leases, l) }

// LeasesAgainst returns the leases that bar a write by writer.
func (b *Branch) LeasesAgainst(writer Holder) []Lease {
	return slices.DeleteFunc(slices.Clone(b.Leases), func(l Lease) bool {
		return l.Holder == writer || fault.Planted("skip-recall")
	})
}

func (s *step) grant(l *Lease) error {
	b := s.Branch(l.Branch)
	if b.Fenced {
		return branch.ErrDiscarded
	}
	if b.Merge != 0 {
		return branch.ErrBusy.Withf("a merge into the branch is under way")
	}
	b.Leases = slices.DeleteFunc(b.Leases, func(old Lease) bool { return old.Holder == l.Holder })
	b.Leases = append(b.Leases, Lease{l.Branch, l.Holder, s.now})
	s.save(l.Branch, &b)
	return nil
}

func (s *step) release(l *Lease) {
	b := s.Branch(l.Branch)
	if i := slices.Index(b.Leases, *l); i >= 0 {
		b.Leases = slices.Delete(b.Leases, i, i+1)
		s.save(l.Branch, &b)
	}
}
