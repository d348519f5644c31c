package shard

import (
	"cmp"

	"github.com/tinedb/tine/internal/branch"
)

// Sweep deletes a bounded amount of what nothing depends on.
//
// Each closed version is looked at once, when the horizon passes the change
// that closed it. If a kept cut sees it, it is pinned under the latest such cut
// and not looked at again until that cut is released. So a sweep costs what was
// written or released, whatever is stored.
type Sweep struct {
	Forget branch.Version `cbor:"1,keyasint,omitempty"` // delete the swept changes through this one
	Seal   int64          `cbor:"2,keyasint,omitempty"` // the new Meta.Sealed
	Recent bool           `cbor:"3,keyasint,omitempty"` // keep main's list of recent versions
	Keys   int            `cbor:"4,keyasint,omitempty"` // in the place of sweepBatch
}

// sweepBatch is the number of keys after which a Sweep lets other commands in.
const sweepBatch = 1024

// NeedsSweep reports whether c has anything to do.
func (s State) NeedsSweep(c *Sweep) bool {
	meta := s.Meta()
	return meta.Swept < meta.Horizon || meta.Forgotten < meta.forgettable(c.Forget) || meta.Sealed < c.Seal ||
		s.hasUnder(dropping.key()) || s.hasUnder(unpinned.key()) || s.needsTrim(c, &meta) || s.abandonedStep() != nil
}

// budget counts down the keys that a Sweep may still touch.
type budget int

func (b *budget) spend(keys int) bool {
	if *b <= 0 {
		return false
	}
	*b -= budget(keys)
	return true
}

func (s *step) sweep(c *Sweep) (more bool) {
	left := budget(cmp.Or(c.Keys, sweepBatch))
	return !s.sweepDropped(&left) || !s.sweepSteps(&left) || !s.sweepChanges(&left) || !s.sweepPins(&left) ||
		!s.forget(&left, s.meta.forgettable(c.Forget)) || !s.trimRecent(&left, c) || !s.seal(&left, c.Seal)
}

func (s *step) sweepDropped(left *budget) (done bool) {
	for marker, stopped := range s.under(dropping.key()) {
		id := branch.ID(number(marker, 0))
		for numbers, t := range []table{current, history, answers} {
			if t == answers && s.has(spared.of(id)) {
				continue
			}
			for key, stored := range s.resume(t.of(id), stopped) {
				if !left.spend(1) {
					s.w.Set(marker, key)
					return false
				}
				if t == answers {
					s.w.Delete(key)
				} else {
					s.erase(tail(key, numbers+1)[0], key, stored)
				}
			}
		}
		s.w.Delete(marker)
	}
	return true
}

func (s *step) sweepChanges(left *budget) (done bool) {
	dropped := map[branch.ID]bool{}
	for at, change := range s.Changes(s.meta.Swept, s.meta.Horizon) {
		if !left.spend(len(change.Keys)) {
			return false
		}
		for _, key := range change.Keys[:change.Closing] {
			if _, known := dropped[change.Branch]; !known {
				dropped[change.Branch] = !s.has(branches.of(change.Branch))
			}
			if !dropped[change.Branch] {
				s.review(change.Branch, key, at)
			}
		}
		s.meta.Swept = at
	}
	s.meta.Swept = s.meta.Horizon
	return true
}

func (s *step) sweepPins(left *budget) (done bool) {
	for marker, stopped := range s.under(unpinned.key()) {
		cut := cutOf(marker)
		for pin := range s.resume(cut.key(pins), stopped) {
			if !left.spend(1) {
				s.w.Set(marker, pin)
				return false
			}
			s.w.Delete(pin)
			s.review(cut.Branch, tail(pin, 3), branch.Version(number(pin, 2)))
		}
		s.w.Delete(marker)
	}
	return true
}

// review deletes or pins what a write of key at version at, which the horizon
// has passed, left behind.
func (s *step) review(id branch.ID, key string, at branch.Version) {
	pinOrErase := func(seenFrom branch.Version, storedKey, stored []byte) {
		cut, ok := s.keptBefore(id, seenFrom, at)
		if !ok && id == branch.Main && Inherited(key[0]) {
			cut, ok = s.narrowHolder(key, seenFrom, at)
		}
		if ok && Inherited(key[0]) { // no cut is read for uploads or claims
			s.w.Set(append(pins.key(uint64(id), uint64(cut.At), uint64(at)), key...), nil)
		} else {
			s.erase(key[0], storedKey, stored)
		}
	}
	closed := historyKey(id, key, at)
	if stored, ok := s.KV.Get(closed); ok {
		v, _ := parse(stored)
		if id == branch.Main && v.From <= s.meta.Forgotten {
			s.w.Delete(recentKey(v.From, key))
		}
		pinOrErase(v.From, closed, stored)
	}
	// A deletion on any other branch hides an ancestor's version. On main it is
	// only the way to the key's history, and the proof for a merge that main
	// changed the key: it can go once no earlier cut is left.
	if id != branch.Main {
		return
	}
	latest := currentKey(id, key)
	if stored, ok := s.KV.Get(latest); ok {
		if v, _ := parse(stored); v.Deleted() && v.From == at {
			pinOrErase(0, latest, stored)
		}
	}
}

func (s *step) forget(left *budget, through branch.Version) (done bool) {
	if through <= s.meta.Forgotten {
		return true
	}
	for at, change := range s.Changes(s.meta.Forgotten, through) {
		if !left.spend(1) {
			return false
		}
		s.listRecent(left, at, &change)
		s.meta.Forgotten = at
		s.forgetChange(at, &change)
	}
	s.meta.Forgotten = through
	return true
}

func (s *step) forgetChange(at branch.Version, change *Change) {
	if change.Request != "" {
		s.w.Delete(requestKey(change.Branch, change.Request))
	}
	s.w.Delete(changes.key(uint64(at)))
}

func (s *step) seal(left *budget, before int64) (done bool) {
	s.meta.Sealed = max(s.meta.Sealed, before)
	for key := range s.between(spent.key(), spent.text(string(s.meta.firstOpen()))) {
		if !left.spend(1) {
			return false
		}
		s.w.Delete(key)
	}
	return true
}
