package shard

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// The first byte of a version's key is its space.
const (
	Files = iota + 1
	Objects
	Uploads
	FileLedger
	ObjectLedger
	Claims
	FilePasts
	ObjectPasts
	Spaces // one more than the highest
)

// Inherited reports whether forks see a space through their cuts.
func Inherited(space byte) bool { return space <= Objects || space >= FilePasts }

// Latest reads a branch's current versions, where a cut's version could be given.
const Latest = branch.Version(math.MaxUint64)

// Version is one version of one key. The shard looks no further into Data than its first byte.
type Version struct {
	_            struct{} `cbor:",toarray"`
	Key          string
	From         branch.Version // zero until it is committed
	OriginBranch branch.ID
	OriginFrom   branch.Version
	Size         int64     // counted in Usage; zero since 0.3.0, which meters blobs instead
	Blobs        []blob.ID // without repeats; reads leave it out
	Data         []byte    // for a deletion, empty or beginning with null
}

// null is how package codec encodes nil.
const null = 0xf6

// Deleted reports whether the version is a deletion.
func (v *Version) Deleted() bool { return len(v.Data) == 0 || v.Data[0] == null }

// encode lays a version out by hand, so that a scan can pass over one for the
// price of a few varints: from, origin, size, data, then the blobs.
func (v *Version) encode() []byte {
	out := make([]byte, 0, 32+len(v.Data)+48*len(v.Blobs))
	for _, n := range [...]uint64{uint64(v.From), uint64(v.OriginBranch), uint64(v.OriginFrom), uint64(v.Size), uint64(len(v.Data))} {
		out = binary.AppendUvarint(out, n)
	}
	out = append(out, v.Data...)
	for _, id := range v.Blobs {
		out = append(binary.AppendUvarint(out, uint64(len(id))), id...)
	}
	return out
}

// parse returns a stored version without its key, and its blobs still encoded.
// Both point into stored.
func parse(stored []byte) (v Version, blobs []byte) {
	var fields [5]uint64
	for i := range fields {
		n, width := binary.Uvarint(stored)
		fields[i], stored = n, stored[width:]
	}
	return Version{
		From: branch.Version(fields[0]), OriginBranch: branch.ID(fields[1]), OriginFrom: branch.Version(fields[2]),
		Size: int64(fields[3]), Data: stored[:fields[4]],
	}, stored[fields[4]:]
}

// eachBlob yields the blobs that parse left encoded.
func eachBlob(blobs []byte) iter.Seq[blob.ID] {
	return func(yield func(blob.ID) bool) {
		for len(blobs) > 0 {
			n, width := binary.Uvarint(blobs)
			if !yield(blob.ID(blobs[width : width+int(n)])) {
				return
			}
			blobs = blobs[width+int(n):]
		}
	}
}

// Get returns the branch's own version of key as of at, which must be intact. Like Scan, it leaves out the tail.
func (s State) Get(id branch.ID, key string, at branch.Version) (Version, bool) {
	stored, ok := s.KV.Get(currentKey(id, key))
	if !ok {
		return Version{}, false
	}
	return s.asOf(id, key, stored, at)
}

// Scan yields the branch's own versions in [from, to) as of at, which must be
// intact, deletions included. Each one's Data is valid until the next. A key's
// history costs one seek if the key has changed since at, and otherwise nothing.
func (s State) Scan(id branch.ID, from, to string, at branch.Version) iter.Seq[Version] {
	return func(yield func(Version) bool) {
		for v, seen := range s.Walk(id, from, to, at) {
			if seen && !yield(v) {
				return
			}
		}
	}
}

// Walk is Scan that also yields, with false, each key of which at sees no version.
func (s State) Walk(id branch.ID, from, to string, at branch.Version) iter.Seq2[Version, bool] {
	return func(yield func(Version, bool) bool) {
		for key, stored := range s.between(currentKey(id, from), currentKey(id, to)) {
			if !yield(s.asOf(id, tail(key, 1), stored, at)) {
				return
			}
		}
	}
}

func (s State) asOf(id branch.ID, key string, latest []byte, at branch.Version) (Version, bool) {
	v, _ := parse(latest)
	if v.From > at {
		for _, stored := range s.between(historyKey(id, key, at+1), historyKey(id, key, Latest)) {
			v, _ = parse(append([]byte(nil), stored...))
			break
		}
	}
	v.Key = key
	return v, v.From <= at
}

// bulk is the number of keys from which one cursor beats a lookup for each.
const bulk = 32

// stored returns the branch's latest version, or nil, of the key of each of
// versions, which are in key order.
func (s State) stored(id branch.ID, versions []Version, wrote *filter) [][]byte {
	found := make([][]byte, len(versions))
	if len(versions) < bulk {
		for i := range versions {
			if key := versions[i].Key; !wrote.lacks(key) {
				found[i], _ = s.KV.Get(currentKey(id, key))
			}
		}
		return found
	}
	cursor := s.KV.Cursor(currentKey(id, versions[0].Key), currentKey(id, versions[len(versions)-1].Key+"\x00"))
	defer cursor.Close()
	for i, more := 0, cursor.First(); more && i < len(versions); i++ {
		key := currentKey(id, versions[i].Key)
		if bytes.Compare(cursor.Key(), key) < 0 {
			more = cursor.SeekGE(key)
		}
		if more && bytes.Equal(cursor.Key(), key) {
			found[i] = bytes.Clone(cursor.Value())
		}
	}
	return found
}

// put closes the stored version of a key, if there is one, and opens v.
func (s *step) put(id branch.ID, at branch.Version, v Version, stored []byte) {
	if stored != nil {
		s.w.Set(historyKey(id, v.Key, at), stored)
		if old, blobs := parse(stored); id == branch.Main && !old.Deleted() {
			s.count(v.Key[0], 1, old.Size)
			for id := range eachBlob(blobs) {
				s.supersede(id)
			}
		}
	}
	v.From = at
	s.still.note(v.Key, at)
	s.w.Set(currentKey(id, v.Key), v.encode())
	if id != branch.Main || v.Deleted() {
		s.count(v.Key[0], 1, v.Size)
	}
}

// erase deletes the version stored under key.
func (s *step) erase(space byte, key, stored []byte) {
	v, blobs := parse(stored)
	for id := range eachBlob(blobs) {
		s.unrefer(space, id)
	}
	s.count(space, -1, -v.Size)
	s.w.Delete(key)
}

func (s *step) count(space byte, versions, bytes int64) {
	s.meta.Usage[space].Versions += versions
	s.meta.Usage[space].Bytes += bytes
}
