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
// its stores. With a Since, it thaws that freeze, rules a thaw out (Commit), or
// records that Tine has left (Detach).
type Freeze struct {
	Since  branch.Version `cbor:"1,keyasint,omitempty"`
	Detach bool           `cbor:"2,keyasint,omitempty"`
	Commit bool           `cbor:"3,keyasint,omitempty"`
}

// freeze answers a new Freeze with the version of a committed one, which is never taken over.
func (s *step) freeze(f *Freeze) (branch.Version, error) {
	b := s.Branch(branch.Main)
	switch {
	case b.Detached:
	case b.Leaving && f.Since == 0:
		return b.Frozen, nil
	case f.Since == 0 && b.Merge != 0:
		return 0, branch.ErrBusy.Withf("a merge into main is under way")
	case f.Since == 0:
		b.Frozen = s.now
	case f.Since != b.Frozen:
		return 0, branch.ErrBusy.Withf("another detach has taken over")
	case f.Commit || f.Detach:
		b.Leaving, b.Detached = true, b.Detached || f.Detach
	case b.Leaving:
		return 0, branch.ErrReadOnly.Withf("a detach has begun to discard branches; run 'tine detach' again to finish it")
	default:
		b.Frozen = 0
	}
	s.save(branch.Main, &b)
	return s.now, nil
}
