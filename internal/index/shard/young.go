package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// A shard holds the contents of its branches' young blobs, which package blob explains. They are keys like
// any other, so snapshots and backups have them. One leaves when it is garbage, or has been put in its store.
//
// Its key is its space and ID, so that the oldest come first. But contents that came with a commit in a tail are filed
// under space zero and their owner, so that they can go as one range. Settling leaves them there, and adds the usual key with no value.

// Young is a young blob. In a Commit, one with no Stored has been put in its store instead.
type Young struct {
	_      struct{} `cbor:",toarray"`
	Space  byte     // Files or Objects
	Blob   blob.ID
	Stored []byte
}

// Moving announces that a space's young blobs, through one, may be put in their store. Whoever
// deletes such a blob must then delete it there too, even if the shard still holds it.
type Moving struct {
	Space   byte    `cbor:"1,keyasint"`
	Through blob.ID `cbor:"2,keyasint"`
}

// Shed lets young blobs go, which are garbage unless they have Moved to their store.
type Shed struct {
	Space byte      `cbor:"1,keyasint"`
	Blobs []blob.ID `cbor:"2,keyasint"`
	Moved bool      `cbor:"3,keyasint,omitempty"`
}

// Bulky is the shards' consensus.GroupSpec.Bulky.
const Bulky = byte(youngs)

func youngKey(space byte, id blob.ID) []byte { return append(append(youngs.key(), space), id...) }

func tailContentsOf(owner branch.ID) []byte {
	return binary.BigEndian.AppendUint64(youngKey(0, ""), uint64(owner))
}

func tailContentsKey(id blob.ID) []byte { return append(tailContentsOf(id.Owner()), id...) }

// HeldBytes returns Meta.Young as this copy has last applied it.
func (m *Machine) HeldBytes() int64 { return m.held.Load() }

// Young returns the stored form of a blob that the shard holds, or nil.
func (s State) Young(space byte, id blob.ID) []byte {
	stored, found := s.KV.Get(tailContentsKey(id))
	if !found {
		stored, _ = s.KV.Get(youngKey(space, id))
	}
	return stored
}

// Holds reports for each blob whether the shard holds it, outside any tail. It copies no contents.
func (s State) Holds(space byte, ids []blob.ID) []bool {
	cursor := s.KV.Cursor(youngKey(space, ""), youngKey(space+1, ""))
	defer cursor.Close()
	held := make([]bool, len(ids))
	for i, id := range ids {
		key := youngKey(space, id)
		held[i] = cursor.SeekGE(key) && bytes.Equal(cursor.Key(), key)
	}
	return held
}

// Oldest returns the first blobs that the shard holds from one ID on and before another, until they fill a number of bytes.
func (s State) Oldest(space byte, from, before blob.ID, room int) (found []Young) {
	const overhead = 4 << 10 // which bounds their number
	for key, stored := range s.between(youngKey(space, from), youngKey(space, before)) {
		y := Young{Space: space, Blob: blob.ID(key[2:]), Stored: bytes.Clone(stored)}
		if len(stored) == 0 {
			y.Stored = s.Young(space, y.Blob)
		}
		found = append(found, y)
		room -= len(y.Stored) + overhead
		if room <= 0 {
			break
		}
	}
	return found
}

// lacksContents reports whether an upload is young, and has not come with the commit.
func (c *Commit) lacksContents(id blob.ID) bool {
	return id.Young() && !slices.ContainsFunc(c.Young, func(y Young) bool { return y.Blob == id })
}

// carries reports whether an upload's contents came with a commit in the log.
func (c *Commit) carries(id blob.ID) bool {
	i := slices.IndexFunc(c.Young, func(y Young) bool { return y.Blob == id })
	return i >= 0 && c.Carried[i] > 0
}

// hold keeps the contents that came with a commit. It comes before the commit's references are counted.
func (s *step) hold(b *Branch, c *Commit) {
	for _, y := range c.Young {
		if len(y.Stored) > 0 && (y.Blob > b.Newest || !s.has(refKey(y.Blob))) {
			s.w.Set(youngKey(y.Space, y.Blob), y.Stored)
			s.meta.Young += y.Blob.Size()
		}
	}
}

func (s *step) shed(c *Shed) {
	ids := slices.Compact(slices.Sorted(slices.Values(c.Blobs)))
	for i, held := range s.Holds(c.Space, ids) {
		switch id := ids[i]; {
		case held:
			s.w.Delete(youngKey(c.Space, id))
			s.w.Delete(tailContentsKey(id))
			s.meta.Young -= id.Size()
		case c.Moved: // it may have been collected while it was on its way, and must then be deleted again
			key := suspects.text(string(id))
			suspect, _ := load[Suspect](s.State, key)
			suspect.Space, suspect.Since = c.Space, s.now
			s.w.Set(key, codec.Marshal(suspect))
			s.meta.Suspected = s.now
		}
	}
}
