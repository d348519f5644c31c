package shard

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Most forks are discarded before any other branch has seen their writes. So a fork's latest commits are checked like
// any other, and then only kept, each as one record: its tail. Settling applies them, and a drop deletes them as one range.
// The records are keys like any other, so snapshots, backups and a new leader need nothing more. See journal/the-tail.md.
//
// No reader can tell whether a tail has been settled. What allows its blobs to go uncounted is that:
//
//   - no other branch can copy a reference from it, since that takes a read at a cut, which Delta refuses until it is settled;
//   - the blobs that it inherits are kept by the branch's cut, and those that it takes from settled versions by these, which it has yet to close;
//   - its uploads are new to the shard, and Probe finds them.

// A branch whose tail would pass one of these bounds settles it and has no other. They limit the
// pause of a settle, the cost of a search, and the garbage that waits for one. Copies must agree on them, so they are part of the format.
var (
	maxTailCommits  = fault.Threshold(1024, 4)
	maxTailVersions = 4096
	maxTailRecords  = 2 << 20 // bytes
	maxTailChurn    = int64(32 << 20)
)

// Tail sums up a branch's. The zero value is none.
type Tail struct {
	First  branch.Version `cbor:"1,keyasint,omitempty"`
	Began  int64          `cbor:"2,keyasint,omitempty"` // Unix milliseconds, by the leader's clock
	Head   branch.Version `cbor:"3,keyasint,omitempty"` // the branch's, before it
	Newest blob.ID        `cbor:"4,keyasint,omitempty"` // likewise

	Commits  int   `cbor:"5,keyasint,omitempty"`
	Versions int   `cbor:"6,keyasint,omitempty"`
	Records  int   `cbor:"7,keyasint,omitempty"` // bytes
	Churn    int64 `cbor:"8,keyasint,omitempty"` // bytes written and replaced

	// These are its shares of Meta.Young and, by space, of Meta.Usage.
	Young  int64              `cbor:"9,keyasint,omitempty"`
	Counts [Uploads + 1]int64 `cbor:"10,keyasint"`
	Bytes  [Objects + 1]int64 `cbor:"11,keyasint"`
	// Stored says that some of its uploads are in a store.
	Stored bool `cbor:"12,keyasint,omitempty"`
}

// Unsettled reports whether the branch has a tail.
func (b *Branch) Unsettled() bool { return b.Tail.First != 0 }

// settledHead is the branch's head, less its tail.
func (b *Branch) settledHead() branch.Version {
	if b.Unsettled() {
		return b.Tail.Head
	}
	return b.Head
}

func tailKey(id branch.ID, at branch.Version) []byte { return tails.key(uint64(id), uint64(at)) }

func beganKey(id branch.ID, t *Tail) []byte { return tailsByAge.key(uint64(t.Began), uint64(id)) }

// A record is the branch's head before a commit, and then the command without its contents.
type record []byte

func (r record) prev() branch.Version { return branch.Version(binary.BigEndian.Uint64(r)) }

func (r record) commit() *Commit {
	c, _ := decodeBare(r[8:])
	return c.Commit
}

// fitsTail reports whether a commit leaves the tail within its bounds.
func (s *step) fitsTail(t *Tail, c *Commit) bool {
	return t.Commits < maxTailCommits && t.Versions+len(c.Writes) <= maxTailVersions &&
		t.Records+len(s.command) <= maxTailRecords && t.Churn+c.Bytes+c.Frees <= maxTailChurn
}

// joinsTail decides whether a commit is to be deferred. If not, it settles the tail.
func (s *step) joinsTail(b *Branch, c *Commit) bool {
	if c.Defer && !s.fitsTail(&b.Tail, c) {
		b.Grown = true
	}
	// A staged merge will be revealed on top of the head, which must therefore be settled.
	if c.Defer && !b.Grown && b.Merge == 0 && s.uploadsAreNew(b, c) {
		return true
	}
	s.settle(c.Branch, b)
	return false
}

// uploadsAreNew is false for any upload about which admit would have to ask for references.
func (s *step) uploadsAreNew(b *Branch, c *Commit) bool {
	firstOpen := s.meta.firstOpen()
	return !slices.ContainsFunc(c.Uploads, func(id blob.ID) bool {
		if id < firstOpen || c.lacksContents(id) {
			return true
		}
		return id <= b.Newest && (s.closed(id, firstOpen) || s.has(refKey(id)) || s.has(tailContentsKey(id)))
	})
}

// deferCommit adds a commit that has been admitted to the tail. The caller saves b.
func (s *step) deferCommit(b *Branch, c *Commit) {
	t := &b.Tail
	if !b.Unsettled() {
		*t = Tail{First: s.now, Began: s.time, Head: b.Head, Newest: b.Newest}
		s.w.Set(beganKey(c.Branch, t), nil)
	}
	if b.Head == 0 {
		b.wrote = new(filter)
	}
	b.wrote.add(c.Request)
	s.w.Set(tailKey(c.Branch, s.now), append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(s.command)), uint64(b.Head)), s.command...))
	b.Head = s.now

	s.countTail(t, -1)
	t.Commits, t.Versions, t.Records, t.Churn = t.Commits+1, t.Versions+len(c.Writes), t.Records+len(s.command), t.Churn+c.Bytes+c.Frees
	for i := range c.Writes {
		if space := c.Writes[i].Key[0]; space <= Uploads {
			t.Counts[space]++
		}
	}
	for space, id := range c.uploads() {
		t.Bytes[storeOf(space)] += id.Size()
		t.Stored = t.Stored || !c.carries(id)
		b.Newest = max(b.Newest, id)
	}
	s.countTail(t, 1)

	for _, y := range c.Young {
		if len(y.Stored) > 0 {
			s.w.Set(tailContentsKey(y.Blob), y.Stored)
			t.Young += y.Blob.Size()
			s.meta.Young += y.Blob.Size()
		}
	}
}

// countTail adds a tail's share to Usage, or with -1 takes it off.
func (s *step) countTail(t *Tail, sign int64) {
	for space, n := range t.Counts {
		s.count(byte(space), sign*n, 0)
	}
	for space, n := range t.Bytes {
		s.count(byte(space), 0, sign*n)
	}
}

// uploads yields each once, with the space of a version that points into it.
func (c *Commit) uploads() iter.Seq2[byte, blob.ID] {
	return func(yield func(byte, blob.ID) bool) {
		left := make(map[blob.ID]bool)
		for _, id := range c.Uploads {
			left[id] = true
		}
		for i := range c.Writes {
			for _, id := range c.Writes[i].Blobs {
				if left[id] && !yield(c.Writes[i].Key[0], id) {
					return
				}
				delete(left, id)
			}
		}
	}
}

// tailAfter yields the commits in a branch's tail that are later than a version, oldest first.
func (s State) tailAfter(id branch.ID, after branch.Version) iter.Seq2[branch.Version, *Commit] {
	return func(yield func(branch.Version, *Commit) bool) {
		for key, stored := range s.between(tailKey(id, after+1), end(tails.of(id))) {
			if !yield(branch.Version(number(key, 1)), record(stored).commit()) {
				return
			}
		}
	}
}

// mentioning yields, newest first, at least those commits in a branch's tail that hold some text. It decodes few others.
func (s State) mentioning(id branch.ID, b *Branch, text string) iter.Seq2[branch.Version, *Commit] {
	return func(yield func(branch.Version, *Commit) bool) {
		if !b.Unsettled() {
			return
		}
		hi, sought := end(tails.of(id)), []byte(text)
		cursor := s.KV.Cursor(tails.of(id), hi)
		defer cursor.Close()
		for ok := cursor.SeekLT(hi); ok; ok = cursor.Prev() {
			if stored := cursor.Value(); bytes.Contains(stored, sought) && !yield(branch.Version(number(cursor.Key(), 1)), record(stored).commit()) {
				return
			}
		}
	}
}

// Own is Get for any branch and any version that is intact, with the tail.
func (s State) Own(id branch.ID, key string, at branch.Version) (Version, bool) {
	for from, c := range s.mentioning(id, new(s.Branch(id)), key) {
		if i := slices.IndexFunc(c.Writes, func(v Version) bool { return v.Key == key }); i >= 0 && from <= at {
			return asRead(c.Writes[i], from), true
		}
	}
	return s.Get(id, key, at)
}

func asRead(v Version, from branch.Version) Version {
	v.From, v.Blobs = from, nil
	return v
}

// overlayTail lays the tail's answer to a query of the present over a page of the settled versions'.
func (s State) overlayTail(delta *Delta, q *Query) {
	latest := map[string]Version{}
	for from, c := range s.tailAfter(q.Branch, q.Since) {
		for _, v := range c.Writes {
			if v.Key >= q.From && (delta.Next == "" || v.Key < delta.Next) {
				latest[v.Key] = asRead(v, from)
			}
		}
	}
	delta.Versions = slices.DeleteFunc(delta.Versions, func(v Version) bool { return latest[v.Key].From != 0 })
	delta.Versions = slices.AppendSeq(delta.Versions, maps.Values(latest))
	slices.SortFunc(delta.Versions, func(a, b Version) int { return strings.Compare(a.Key, b.Key) })
}

// tailUploads returns those of a branch's tail.
func (s State) tailUploads(id branch.ID) map[blob.ID]bool {
	uploads := map[blob.ID]bool{}
	for _, c := range s.tailAfter(id, 0) {
		for _, id := range c.Uploads {
			uploads[id] = true
		}
	}
	return uploads
}

// TailsBefore returns up to limit branches whose tails began before a Unix millisecond, oldest first.
func (s State) TailsBefore(milli int64, limit int) (ids []branch.ID) {
	for key := range s.between(tailsByAge.key(), tailsByAge.key(uint64(max(milli, 0)))) {
		ids = append(ids, branch.ID(number(key, 1)))
		if len(ids) == limit {
			break
		}
	}
	return ids
}
