package shard

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Change records which keys were written at one version. A branch's changes
// form a chain from its head, which does four jobs: it validates commits,
// recognises a commit that is delivered twice, brings cached views up to date,
// and tells sweep which versions were closed.
type Change struct {
	Branch  branch.ID      `cbor:"1,keyasint"`
	Prev    branch.Version `cbor:"2,keyasint,omitempty"`
	Keys    []string       `cbor:"3,keyasint"`
	Attempt uint64         `cbor:"4,keyasint,omitempty"`
	Request string         `cbor:"5,keyasint,omitempty"`
	Time    int64          `cbor:"6,keyasint,omitempty"` // Unix milliseconds; main's only
	Closing int            `cbor:"7,keyasint,omitempty"` // how many of Keys, from the first, left something to sweep
}

// change writes versions as the branch's new head. The caller saves b.
func (s *step) change(b *Branch, change Change, versions []Version, uploads []blob.ID) {
	s.changeAt(s.now, b, &change, versions, uploads)
}

// changeAt is change as of a version, which is earlier than the command's if a tail is being settled.
func (s *step) changeAt(at branch.Version, b *Branch, change *Change, versions []Version, uploads []blob.ID) {
	slices.SortFunc(versions, func(a, b Version) int { return strings.Compare(a.Key, b.Key) })
	if b.Head == 0 {
		b.wrote = new(filter)
	}
	s.refer(b, versions, uploads, change.Branch == branch.Main)
	change.Prev, change.Keys = b.Head, keysOf(versions)
	if change.Branch == branch.Main {
		change.Time = s.time
	}
	for i, stored := range s.stored(change.Branch, versions, b.wrote) {
		b.wrote.add(versions[i].Key)
		s.put(change.Branch, at, versions[i], stored)
		if stored != nil || versions[i].Deleted() {
			change.Keys[i], change.Keys[change.Closing] = change.Keys[change.Closing], change.Keys[i]
			change.Closing++
		}
	}
	s.w.Set(changes.key(uint64(at)), codec.Marshal(change))
	b.Head, s.meta.Changed = at, s.now
}

func keysOf(versions []Version) []string {
	keys := make([]string, len(versions))
	for i := range versions {
		keys[i] = versions[i].Key
	}
	return keys
}

// chain visits a branch's changes after since, from its head back, for as long as
// visit returns true. It reports whether it got to the end of them.
func (s State) chain(id branch.ID, b *Branch, since branch.Version, visit func(branch.Version, *Change) bool) bool {
	for head := b.Head; head > max(since, b.settledHead()) && !fault.Planted("chain-skips-tail"); {
		stored, _ := s.KV.Get(tailKey(id, head))
		c, prev := record(stored).commit(), record(stored).prev()
		if !visit(head, &Change{Branch: id, Prev: prev, Keys: keysOf(c.Writes), Attempt: c.Attempt}) {
			return false
		}
		head = prev
	}
	return s.settledChain(b.settledHead(), since, visit)
}

func (s State) settledChain(head, since branch.Version, visit func(branch.Version, *Change) bool) bool {
	for head > since {
		change, ok := load[Change](s, changes.key(uint64(head)))
		if !ok || !visit(head, &change) {
			return false
		}
		head = change.Prev
	}
	return true
}

// Changes yields the shard's changes in (after, through], oldest first.
func (s State) Changes(after, through branch.Version) iter.Seq2[branch.Version, Change] {
	return func(yield func(branch.Version, Change) bool) {
		for key, value := range s.between(changes.key(uint64(after)+1), changes.key(uint64(through)+1)) {
			if !yield(branch.Version(number(key, 0)), decode[Change](value)) {
				return
			}
		}
	}
}

// Query asks for a branch's own versions that At sees and that are later than Since.
type Query struct {
	Branch  branch.ID
	Since   branch.Version
	At      branch.Version
	From    string // the key at which to start
	Request string // if set, fail with ErrApplied if the branch has applied it
	Revert  bool   // At may be a Narrow's
}

// Delta answers a Query.
type Delta struct {
	Head     branch.Version
	Versions []Version
	Next     string   // if set, the From of the next page
	Held     []string // keys that a closed merge is about to change; not to be read
}

const (
	pageBytes = 8 << 20
	maxChain  = 4096 // keys; beyond it a scan is as quick
)

// Delta answers q. It refuses the present of a fenced branch, and a cut that is
// no longer intact, from the same state in which it would have read them.
func (s State) Delta(q *Query) (*Delta, error) {
	b := s.Branch(q.Branch)
	delta := &Delta{Head: b.Head}
	switch {
	case q.At != Latest:
		if err := s.IntactFor(q.Revert, q.Branch, &b, q.At); err != nil {
			return nil, err
		}
		if b.Unsettled() && b.Tail.First <= q.At {
			return nil, ErrUnsettled
		}
	case s.applied(q.Branch, &b, q.Request):
		return nil, ErrApplied
	case b.Fenced:
		return nil, branch.ErrDiscarded
	case b.Closed:
		delta.Held = s.lock(q.Branch).Writes
	}
	if min(b.settledHead(), q.At) > q.Since {
		s.fillPage(delta, b.settledHead(), q)
	}
	if b.Unsettled() && q.At == Latest && b.Head > q.Since {
		s.overlayTail(delta, q)
	}
	return delta, nil
}

// fillPage answers q from the settled versions.
func (s State) fillPage(delta *Delta, head branch.Version, q *Query) {
	size := 0
	add := func(v Version) bool {
		if v.From <= q.Since {
			return true
		}
		if size > pageBytes {
			delta.Next = v.Key
			return false
		}
		v.Data = bytes.Clone(v.Data)
		delta.Versions = append(delta.Versions, v)
		size += len(v.Key) + len(v.Data) + 32
		return true
	}
	if keys, ok := s.changedKeys(head, q); ok {
		for _, key := range keys {
			if v, ok := s.Get(q.Branch, key, q.At); ok && !add(v) {
				break
			}
		}
	} else {
		s.Scan(q.Branch, q.From, string(rune(Spaces)), q.At)(add)
	}
}

// changedKeys lists the keys written since q.Since, if that beats a scan.
func (s State) changedKeys(head branch.Version, q *Query) (keys []string, ok bool) {
	if q.Since != 0 && q.Branch == branch.Main {
		return s.mainsKeys(head, q)
	}
	if q.Since == 0 || q.From != "" {
		return nil, false
	}
	ok = s.settledChain(head, q.Since, func(at branch.Version, change *Change) bool {
		if at <= q.At {
			keys = append(keys, change.Keys...)
		}
		return len(keys) <= maxChain
	})
	slices.Sort(keys)
	return slices.Compact(keys), ok
}
