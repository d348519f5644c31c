package shard

import "github.com/tinedb/tine/internal/branch"

// Follow records that write-back has dealt with a space's changes through a
// version. From the first Follow on, the shard forgets none that come later.
type Follow struct {
	Space   byte           `cbor:"1,keyasint"`
	Through branch.Version `cbor:"2,keyasint"`
}

// forgettable lowers through to what every follower has passed.
func (m *Meta) forgettable(through branch.Version) branch.Version {
	through = min(through, m.Swept)
	for _, followed := range m.Followed {
		if followed != 0 {
			through = min(through, followed)
		}
	}
	return through
}

// Freeze stops main's files and objects from changing, so that Tine can leave
// its stores. With a Since, it ends that freeze: by a thaw, or for good.
type Freeze struct {
	Since  branch.Version `cbor:"1,keyasint,omitempty"`
	Detach bool           `cbor:"2,keyasint,omitempty"`
}

// ErrFrozen refuses a change to main, or a cut of it, during and after a detach.
var ErrFrozen = branch.ErrReadOnly.Withf("main is being detached; if 'tine detach' was interrupted, run it again")

func (s *step) freeze(f *Freeze) error {
	b := s.Branch(branch.Main)
	switch {
	case b.Detached:
	case f.Since == 0 && b.Merge != 0:
		return branch.ErrBusy.Withf("a merge into main is under way")
	case f.Since == 0:
		b.Frozen = s.now
	case f.Since != b.Frozen:
		return branch.ErrBusy.Withf("another detach has taken over")
	case f.Detach:
		b.Detached = true
	default:
		b.Frozen = 0
	}
	s.save(branch.Main, &b)
	return nil
}
