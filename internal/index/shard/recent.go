package shard

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// A branch that takes main's changes needs the keys that main has written since a cut, which may be days
// old, while changes are forgotten in minutes. So as one of main's is forgotten, those of its versions that
// are still current are listed by age, if an earlier cut is kept. Each leaves the list when it is overwritten.
//
// For any kept cut from Meta.Recent on, a key that main has written since is in that list or in a change
// that is not forgotten. The list has at most one entry for a key, and costs main's writers nothing.

func recentKey(at branch.Version, key string) []byte { return append(byAge.key(uint64(at)), key...) }

// listRecent is called as a change is forgotten.
func (s *step) listRecent(left *budget, at branch.Version, change *Change) {
	if change.Branch != branch.Main || s.meta.Recent == 0 {
		return
	}
	if s.oldestOfMain() >= at {
		return
	}
	left.spend(len(change.Keys))
	for _, key := range change.Keys {
		if v, ok := s.Get(branch.Main, key, Latest); ok && v.From == at {
			s.w.Set(recentKey(at, key), nil)
		}
	}
}

// unneededRecent returns the version through which no kept cut needs the list.
func (s State) unneededRecent(meta *Meta) branch.Version {
	return min(s.oldestOfMain(), meta.Forgotten)
}

// oldestOfMain returns the first of main's cuts that the shard keeps, or Latest.
func (s State) oldestOfMain() branch.Version {
	oldest := Latest
	for key := range s.under(kept.of(branch.Main)) {
		oldest = cutOf(key).At
		break
	}
	for key := range s.under(narrows.key()) {
		return min(oldest, branch.Version(number(key, 0)))
	}
	return oldest
}

func (s State) needsTrim(c *Sweep, meta *Meta) bool {
	return c.Recent && s.Home.Shard == branch.MainShard && (meta.Recent == 0 || meta.Recent < s.unneededRecent(meta))
}

// trimRecent begins the list, or deletes what no cut needs of it.
func (s *step) trimRecent(left *budget, c *Sweep) (done bool) {
	if !s.needsTrim(c, &s.meta) {
		return true
	}
	if s.meta.Recent == 0 {
		s.meta.Recent = max(s.meta.Forgotten, 1)
		return true
	}
	through := s.unneededRecent(&s.meta)
	for key := range s.between(byAge.key(uint64(s.meta.Recent)), byAge.key(uint64(through)+1)) {
		if !left.spend(1) {
			return false
		}
		s.meta.Recent = branch.Version(number(key, 0))
		s.w.Delete(key)
	}
	s.meta.Recent = through
	return true
}

// mainsKeys lists in order, from q.From on, at least the keys that main wrote between q's two cuts, if it can.
func (s State) mainsKeys(head branch.Version, q *Query) (keys []string, ok bool) {
	meta, through := s.Meta(), min(head, q.At)
	if q.Since < meta.Forgotten {
		if meta.Recent == 0 || q.Since < meta.Recent {
			return nil, false
		}
		for key := range s.between(byAge.key(uint64(q.Since)+1), end(byAge.key())) {
			keys = append(keys, tail(key, 1))
		}
		through = head // a later write stands in for one that it has taken off the list
	}
	for _, change := range s.Changes(max(q.Since, meta.Forgotten), through) {
		if change.Branch == branch.Main {
			keys = append(keys, change.Keys...)
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return key < q.From })
	slices.Sort(keys)
	return slices.Compact(keys), true
}
