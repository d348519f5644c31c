package shard

import (
	"github.com/tinedb/tine/internal/branch"
)

// Cut names a cut of one of the shard's branches.
type Cut struct {
	_      struct{} `cbor:",toarray"`
	Branch branch.ID
	At     branch.Version
}

func (c Cut) key(t table) []byte { return t.key(uint64(c.Branch), uint64(c.At)) }

func cutOf(key []byte) Cut {
	return Cut{Branch: branch.ID(number(key, 0)), At: branch.Version(number(key, 1))}
}

// Retain moves the horizon. The shard keeps its own list of the cuts behind the
// horizon that it has left intact, so that a reader can check its cut in the
// state that it reads. A cut joins that list only as the horizon passes it, and
// never returns to it, which makes a late Retain harmless.
type Retain struct {
	From    branch.Version `cbor:"1,keyasint,omitempty"` // the horizon that this was planned against
	Horizon branch.Version `cbor:"2,keyasint,omitempty"`
	Keep    []Cut          `cbor:"3,keyasint,omitempty"`
	Release []Cut          `cbor:"4,keyasint,omitempty"`

	Narrow []Narrow         `cbor:"5,keyasint,omitempty"` // to keep
	Ended  []branch.Version `cbor:"6,keyasint,omitempty"` // the Before of each to release
}

// Intact checks that the shard still has every version of b that the cut at sees.
func (s State) Intact(id branch.ID, b *Branch, at branch.Version) error {
	if !b.dropped && (at >= b.Head || s.has(Cut{Branch: id, At: at}.key(kept)) || at >= s.Meta().Horizon) {
		return nil
	}
	return branch.ErrDiscarded
}

// PlanRetain returns the command that keeps only cuts, what reverts need, and whatever follows
// horizon. It returns nil if that would free nothing.
func (s State) PlanRetain(horizon branch.Version, cuts []Cut, reverts ...Narrow) *Retain {
	meta := s.Meta()
	plan := &Retain{From: meta.Horizon, Horizon: max(horizon, meta.Horizon)}
	listed := make(map[Cut]bool, len(cuts))
	for _, cut := range append(s.planNarrow(plan, horizon, reverts), cuts...) {
		if !listed[cut] && plan.From <= cut.At && cut.At < plan.Horizon {
			plan.Keep = append(plan.Keep, cut)
		}
		listed[cut] = true
	}
	for key := range s.under(kept.key()) {
		if cut := cutOf(key); cut.At < horizon && !listed[cut] {
			plan.Release = append(plan.Release, cut)
		}
	}
	if len(plan.Release)+len(plan.Ended) == 0 && (plan.Horizon == plan.From || meta.Changed <= plan.From) {
		return nil
	}
	return plan
}

func (s *step) retain(r *Retain) error {
	if r.From != s.meta.Horizon || r.Horizon > s.now {
		return branch.ErrBusy.Withf("the horizon is at %d of %d; it cannot go from %d to %d", s.meta.Horizon, s.now, r.From, r.Horizon)
	}
	if s.still != nil {
		s.still.retained.Store(uint64(s.now))
	}
	s.meta.Horizon = r.Horizon
	for _, cut := range r.Keep {
		s.w.Set(cut.key(kept), nil)
	}
	for _, cut := range r.Release {
		s.w.Delete(cut.key(kept))
		s.w.Set(cut.key(unpinned), nil)
	}
	for _, n := range r.Narrow {
		s.keepNarrow(n)
	}
	for _, before := range r.Ended {
		s.releaseNarrow(before)
	}
	return nil
}

// keptBefore returns the branch's latest kept cut in [from, to).
func (s State) keptBefore(id branch.ID, from, to branch.Version) (Cut, bool) {
	hi := Cut{Branch: id, At: to}.key(kept)
	cursor := s.KV.Cursor(Cut{Branch: id, At: from}.key(kept), hi)
	defer cursor.Close()
	if !cursor.SeekLT(hi) {
		return Cut{}, false
	}
	return cutOf(cursor.Key()), true
}

// Retire closes the versions of a fenced branch that its oldest cut does not
// see, by deleting their keys. From then on they go like any closed version.
type Retire struct {
	Branch branch.ID      `cbor:"1,keyasint"`
	Oldest branch.Version `cbor:"2,keyasint"`
}

// NeedsRetiring reports whether r has anything to do.
func (s State) NeedsRetiring(r *Retire) bool {
	b := s.Branch(r.Branch)
	return b.Fenced && !b.Retired && b.Head > r.Oldest
}

func (s *step) retire(r *Retire) (more bool) {
	if !s.NeedsRetiring(r) {
		return false
	}
	b, left := s.Branch(r.Branch), budget(sweepBatch)
	s.settle(r.Branch, &b)
	var deletions []Version
	for v := range s.Scan(r.Branch, b.Retiring, string(rune(Spaces)), Latest) {
		more = !left.spend(1)
		if more {
			b.Retiring = v.Key
			break
		}
		if v.From > r.Oldest && !v.Deleted() {
			deletions = append(deletions, Version{Key: v.Key})
		}
	}
	s.change(&b, Change{Branch: r.Branch}, deletions, nil)
	b.Retired = !more
	s.save(r.Branch, &b)
	return more
}
