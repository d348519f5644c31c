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
	// Follows makes it bar nothing. It is recalled after a write, and not before.
	Follows bool `cbor:"4,keyasint,omitempty"`
}

// Holds reports whether the lease still stands.
func (b *Branch) Holds(l Lease) bool { return slices.Contains(b.Leases, l) }

// LeasesAgainst returns the leases that bar a write by writer.
func (b *Branch) LeasesAgainst(writer Holder) []Lease {
	return slices.DeleteFunc(slices.Clone(b.Leases), func(l Lease) bool {
		return l.Follows || l.Holder == writer || fault.Planted("skip-recall")
	})
}

// Followers returns the leases whose holders must hear that writer has written.
func (b *Branch) Followers(writer Holder) []Lease {
	return slices.DeleteFunc(slices.Clone(b.Leases), func(l Lease) bool { return !l.Follows || l.Holder == writer })
}

func (s *step) grant(l *Lease) error {
	b := s.Branch(l.Branch)
	if b.Fenced {
		return branch.ErrDiscarded
	}
	if b.Merge != 0 && !l.Follows {
		return branch.ErrBusy.Withf("a merge into the branch is under way")
	}
	if !l.Follows { // a follower takes its next lease before it has done what the last was recalled for
		b.Leases = slices.DeleteFunc(b.Leases, func(old Lease) bool { return old.Holder == l.Holder && !old.Follows })
	}
	b.Leases = append(b.Leases, Lease{l.Branch, l.Holder, s.now, l.Follows})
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

// Leases returns those of all the shard's branches.
func (s State) Leases() (leases []Lease) {
	for _, value := range s.between(branches.key(), end(branches.key())) {
		leases = append(leases, decode[Branch](value).Leases...)
	}
	return leases
}
