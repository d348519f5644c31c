package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// A blob gains a reference in one of two ways: its owner commits the upload, or
// a transaction copies a reference that is kept, in some shard, until after it
// commits. So once the upload is closed, and at one instant no shard has a
// reference, none ever will. Probe lets a collector establish both.

// Use is what one shard knows of a blob.
type Use byte

// The uses.
const (
	Unused     Use = iota
	Referenced     // a version points into it
	Open           // it is an upload that can still be committed
	Stirred        // it may have been referenced since the version asked about
)

// Suspect is a blob that has lost its last reference in a shard.
type Suspect struct {
	Blob  blob.ID        `cbor:"1,keyasint,omitempty"`
	Space byte           `cbor:"2,keyasint"`
	Since branch.Version `cbor:"3,keyasint"`
	// Metered is the space in whose Undeleted it counts, if any.
	Metered byte `cbor:"4,keyasint,omitempty"`
}

// Acquit strikes off suspects that have been deleted or found in use, unless
// they have come under suspicion again.
type Acquit struct {
	Suspects []Suspect `cbor:"1,keyasint"`
}

// Listed records that a space's store holds no leftover upload from before a Unix millisecond.
type Listed struct {
	Space  byte  `cbor:"1,keyasint"`
	Before int64 `cbor:"2,keyasint"`
}

// Suspects lists up to limit suspects whose IDs follow after.
func (s State) Suspects(after blob.ID, limit int) []Suspect {
	var found []Suspect
	for key, value := range s.between(suspects.text(string(after)+"\x00"), end(suspects.key())) {
		suspect := decode[Suspect](value)
		suspect.Blob = blob.ID(tail(key, 0))
		found = append(found, suspect)
		if len(found) == limit {
			break
		}
	}
	return found
}

// Probe returns the use of each blob. Unused means that it has had no reference
// here from version since, or Latest, until now.
func (s State) Probe(ids []blob.ID, since branch.Version) []Use {
	meta := s.Meta()
	firstOpen := meta.firstOpen()
	// Most shards hold nothing of most owners, and that takes one look for all of an owner's blobs.
	type ownership struct {
		shared, open bool
		tailed       map[blob.ID]bool
	}
	owners := map[branch.ID]ownership{}
	uses := make([]Use, len(ids))
	noneSpent := len(ids) > 1 && !s.hasUnder(spent.key()) // likewise
	for i, id := range ids {
		owner := id.Owner()
		here, known := owners[owner]
		if !known {
			here.shared = s.hasUnder(refs.of(owner))
			if s.Home.holds(owner) {
				b := s.Branch(owner)
				here.open = !b.Fenced
				if b.Unsettled() {
					here.tailed = s.tailUploads(owner)
				}
			}
			owners[owner] = here
		}
		switch {
		case here.tailed[id], here.shared && s.has(refKey(id)):
			uses[i] = Referenced
		case here.open && (noneSpent && id >= firstOpen || !s.closed(id, firstOpen)):
			uses[i] = Open
		case meta.Acquitted > since || meta.Suspected > since && s.suspectedSince(id) > since:
			uses[i] = Stirred
		}
	}
	return uses
}

func (s State) suspectedSince(id blob.ID) branch.Version {
	suspect, _ := load[Suspect](s, suspects.text(string(id)))
	return suspect.Since
}

func (m *Meta) firstOpen() blob.ID { return blob.FirstID(time.UnixMilli(m.Sealed)) }

// closed reports whether it is too late for a live owner to commit an upload.
func (s State) closed(id, firstOpen blob.ID) bool {
	return id < firstOpen || s.has(spent.text(string(id)))
}

// refer counts the references of new versions, which may be main's current ones. An
// upload that sorts after all that its branch has committed has none yet, which saves looking.
func (s *step) refer(b *Branch, versions []Version, uploads []blob.ID, current bool) {
	type update struct{ old, now ref }
	updates, newest := make(map[blob.ID]update, len(uploads)), b.Newest
	for _, id := range uploads {
		if id > newest {
			updates[id], b.Newest = update{}, max(b.Newest, id)
		}
	}
	for i := range versions {
		for _, id := range versions[i].Blobs {
			u, known := updates[id]
			if !known {
				u.old = s.ref(id)
				u.now = u.old
			}
			u.now.add(s.Home, id, &versions[i], current)
			updates[id] = u
		}
	}
	for _, id := range slices.Sorted(maps.Keys(updates)) {
		s.setRef(id, updates[id].old, updates[id].now)
	}
}

func (s *step) unrefer(space byte, id blob.ID) {
	old := s.ref(id)
	now := old
	now.versions = max(old.versions, 1) - 1
	s.setRef(id, old, now)
	if now.versions == 0 {
		s.suspect(space, id, old.space)
	}
}

// suspect notes that a blob has lost its last reference, and has left Usage of a space, if it was metered.
func (s *step) suspect(space byte, id blob.ID, metered byte) {
	key := suspects.text(string(id))
	earlier, _ := load[Suspect](s.State, key)
	s.await(earlier.Metered, -id.Size())
	s.await(metered, id.Size())
	s.w.Set(key, codec.Marshal(Suspect{Space: space, Since: s.now, Metered: metered}))
	s.meta.Suspected = s.now
	if s.writes(id.Owner()) && id >= s.meta.firstOpen() {
		s.w.Set(spent.text(string(id)), nil)
	}
}

// await counts bytes that wait to be deleted.
func (s *step) await(space byte, bytes int64) {
	if space != 0 {
		s.meta.Undeleted[space] += bytes
	}
}

// writes reports whether a branch is stored here and not fenced. A sweep asks for blob after blob of one owner.
func (s *step) writes(id branch.ID) bool {
	if s.asked != id {
		owner, ok := load[Branch](s.State, branches.of(id))
		s.asked, s.answer = id, ok && !owner.Fenced
	}
	return s.answer
}

func (s *step) acquit(a *Acquit) {
	for _, suspect := range a.Suspects {
		key := suspects.text(string(suspect.Blob))
		if stored, ok := load[Suspect](s.State, key); ok && stored.Since == suspect.Since {
			s.w.Delete(key)
			s.await(stored.Metered, -suspect.Blob.Size())
			s.meta.Acquitted = s.now
		}
	}
}
