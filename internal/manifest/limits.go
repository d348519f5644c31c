package manifest

import (
	"cmp"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// Limits bound what a token can make. A zero field sets no bound.
//
// They are judged as a command is applied, so calls that race on several nodes cannot pass one together. No write goes through
// the manifest, so bytes are reserved and not measured: each branch that a token makes has a MaxBytes, which
// the stores enforce, and those may add up to no more than the token's Bytes.
type Limits struct {
	Branches int           `cbor:"1,keyasint,omitempty"` // live forks and snapshots
	TTL      time.Duration `cbor:"2,keyasint,omitempty"` // from a branch's creation, however often it is renewed
	Bytes    int64         `cbor:"3,keyasint,omitempty"`
}

// Bounds is the part of a branch's record that limits it.
type Bounds struct {
	MaxBytes int64     `cbor:"1,keyasint,omitempty"` // as in branch.View; a snapshot only passes it on
	Root     branch.ID `cbor:"2,keyasint,omitempty"` // the handle with which it is discarded; see tether.go
	// Payer has Reserved fewer bytes to spend while the branch or any descendant is live, since its writes are kept for that long.
	Payer    TokenID `cbor:"3,keyasint,omitempty"`
	Reserved int64   `cbor:"4,keyasint,omitempty"`
}

// Spent is how much of its Limits a token is using.
type Spent struct {
	Branches int
	Bytes    int64
}

// Spent returns what a token is using.
func (s *State) Spent(id TokenID) Spent { return s.tokens.spent[id] }

func (s *State) spend(id TokenID, branches int, bytes int64) {
	if id == 0 {
		return
	}
	before := s.tokens.spent[id]
	if after := (Spent{before.Branches + branches, before.Bytes + bytes}); after == (Spent{}) {
		delete(s.tokens.spent, id)
	} else {
		s.tokens.spent[id] = after
	}
}

// reserve counts a branch that has become live, and any ancestors whose writes only it shows.
func (s *State) reserve(n *node) {
	for ; n != nil; n = n.parent {
		n.readers++
		if n.readers > 1 {
			return
		}
		s.spend(n.Bounds.Payer, 0, n.Bounds.Reserved)
	}
}

// refund undoes reserve.
func (s *State) refund(n *node) {
	for ; n != nil; n = n.parent {
		n.readers--
		if n.readers > 0 {
			return
		}
		s.spend(n.Bounds.Payer, 0, -n.Bounds.Reserved)
	}
}

// refundable returns what a token would get back if a branch were discarded, with its databases.
func (s *State) refundable(owner *node, id TokenID) int64 {
	before, all := s.Spent(id).Bytes, append([]*node{owner}, owner.databases...)
	for _, n := range all {
		s.refund(n)
	}
	after := s.Spent(id).Bytes
	for _, n := range all {
		s.reserve(n)
	}
	return before - after
}

// afford refuses count more reservations unless their payer has room for them, given a refund that comes in the same step.
func (s *State) afford(b Bounds, count int, refund int64) *branch.Error {
	t, ok := s.tokens.byID.Get(b.Payer)
	if !ok || b.Reserved == 0 {
		return nil
	}
	if left := t.Limits.Bytes - s.Spent(t.ID).Bytes + refund; left/b.Reserved < int64(count) {
		return branch.ErrLimit.Withf("token %q is limited to %d bytes (--max-bytes) and has %d left, but this would reserve %d × %d; discard some of its branches and their snapshots",
			t.Name, t.Limits.Bytes, left, count, b.Reserved)
	}
	return nil
}

// boundFork works out the Bounds and the life of what a Fork makes, or refuses it.
func (s *State) boundFork(f *Fork, parent *node) *branch.Error {
	t, _ := s.tokens.byID.Get(f.maker)
	if live := s.Spent(t.ID).Branches; t.Limits.Branches != 0 && live+f.Count > t.Limits.Branches {
		return branch.ErrLimit.Withf("token %q is limited to %d live branches and snapshots (--max-branches), and has %d; discard some before making %d more",
			t.Name, t.Limits.Branches, live, f.Count)
	}
	f.Life.TTL = cmp.Or(t.fit(f.Life.Now, f.Life).TTL, t.Limits.TTL)
	maxBytes, err := t.allowance(f, parent)
	f.bounds = Bounds{MaxBytes: maxBytes}
	if t.Tethers {
		f.bounds.Root = t.Under
	}
	if t.Limits.Bytes != 0 && !f.ReadOnly {
		f.bounds.Payer, f.bounds.Reserved = t.ID, maxBytes
	}
	return cmp.Or(s.checkRoot(t), t.checkLife(f.Life.Now, f.Life), err, s.afford(f.bounds, f.Count*(1+f.databases), 0))
}

// allowance returns the MaxBytes of a token's fork. The zero Token is the admin's, which alone can give a fork more than its parent has.
func (t Token) allowance(f *Fork, parent *node) (int64, *branch.Error) {
	inherited := parent.Bounds.MaxBytes
	switch {
	case t.ID != 0 && inherited != 0 && f.MaxBytes > inherited:
		return 0, branch.ErrLimit.Withf("%q is limited to %d bytes (--max-bytes), and only the admin token can give its forks more", parent.Name, inherited)
	case f.MaxBytes != 0 || t.Limits.Bytes == 0 || f.ReadOnly:
		return cmp.Or(f.MaxBytes, inherited), nil
	case t.Limits.Branches != 0:
		return parent.view.Allowance(max(1, t.Limits.Bytes/int64(t.Limits.Branches))), nil
	case inherited == 0:
		return 0, branch.ErrLimit.Withf("token %q is limited to %d bytes (--max-bytes); give the fork its part of that with --max-bytes", t.Name, t.Limits.Bytes)
	}
	return inherited, nil
}

// successorBounds returns those of a branch that is to have old's handle. It can write its MaxBytes anew, so somebody must reserve them again.
func (s *State) successorBounds(f *Fork, old *node) (Bounds, *branch.Error) {
	t, _ := s.tokens.byID.Get(f.maker)
	b := old.Bounds
	if t.Limits.Bytes != 0 {
		b.Payer = t.ID
	}
	if b.Payer != 0 && b.MaxBytes == 0 {
		return b, branch.ErrLimit.Withf("token %q is limited to %d bytes (--max-bytes), so it can reset or rebase only a branch that was forked with --max-bytes", t.Name, t.Limits.Bytes)
	}
	if b.Payer != 0 {
		b.Reserved = b.MaxBytes
	}
	return b, nil
}

// boundReset is boundFork for a reset, which may spend what the old branch gives back.
func (s *State) boundReset(f *Fork, old *node) (err *branch.Error) {
	f.bounds, err = s.successorBounds(f, old)
	return cmp.Or(err, s.afford(f.bounds, 1+f.databases, s.refundable(old, f.bounds.Payer)))
}

// boundRebase also reserves room for what the heir is given: a copy of all that the branch shows of the payer's.
func (s *State) boundRebase(f *Fork, old *node) (err *branch.Error) {
	f.bounds, err = s.successorBounds(f, old)
	for n := old; n != nil && f.bounds.Payer != 0; n = n.parent {
		if n.Bounds.Payer == f.bounds.Payer || n.Handle() == old.Handle() {
			f.bounds.Reserved += max(n.Bounds.Reserved, n.Bounds.MaxBytes)
		}
	}
	return cmp.Or(err, s.afford(f.bounds, 1, 0))
}

// relocated returns the Bounds of the child that takes the branch's place on another host. It reserves
// only what it may write, and does so even past its payer's limit, since no token may hold up the drain of a host.
func (b Bounds) relocated() Bounds {
	b.Reserved = min(b.Reserved, b.MaxBytes)
	return b
}

// ofDatabase returns the Bounds of a database that the branch creates or inherits, whose rows are counted apart from the branch's own.
func (b Bounds) ofDatabase() Bounds {
	return Bounds{MaxBytes: b.MaxBytes, Payer: b.Payer, Reserved: min(b.Reserved, b.MaxBytes)}
}

// checkLife refuses a life that would keep a branch, made at that Unix millisecond, for longer than the token may.
func (t Token) checkLife(created int64, life Life) *branch.Error {
	left := t.left(created, life)
	if t.Limits.TTL == 0 || life.Fit && left > 0 || life.TTL != 0 && life.TTL <= left {
		return nil
	}
	return branch.ErrLimit.Withf("token %q can keep a branch for %v from when it was made (--max-ttl), which leaves at most %v", t.Name, t.Limits.TTL, max(0, left))
}

// left returns how much longer the token may keep a branch.
func (t Token) left(created int64, life Life) time.Duration {
	return t.Limits.TTL - time.Duration(max(0, life.Now-created))*time.Millisecond
}

// fit returns the life that a branch gets, once checkLife has passed it.
func (t Token) fit(created int64, life Life) Life {
	if left := t.left(created, life); life.Fit && t.Limits.TTL != 0 {
		life.TTL = min(cmp.Or(life.TTL, left), left)
	}
	return life
}

// checkRenewal is checkLife for each branch that a token renews. It tells r of that token.
func (s *State) checkRenewal(id TokenID, r *Renew) *branch.Error {
	r.by, _ = s.tokens.byID.Get(id)
	for _, id := range s.idsOf(r.Names) {
		if err := r.by.checkLife(s.node(id).Created, r.Life); err != nil {
			return err
		}
	}
	return nil
}
