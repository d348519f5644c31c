package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/durable"
)

// leastBulk is the size from which a value or an entry is worth a read of its own.
const leastBulk = 512

const readsAtOnce, warmFiles = 16, 4

// A bulky key's stored form is its value, unless it starts with formMark. One of the next three bytes then follows.
const (
	formMark    = "\xffannex"
	formInline  = 0 // and the value, which itself starts with the mark
	formAnnexed = 1 // see annex.go
	formPlaced  = 2 // and a place
)

// bulk keeps large values where the log first wrote them, so that a node writes each only once.
//
// A bulky group's large commands go into the journal as they are, and the log's Pebble has only their places. When
// a command sets a bulky key to a part of itself, the state's Pebble has only the place of that part. Places are
// private to the node: snapshots and backups carry values.
//
// Two things hold. A place is durable before anything points to it, since Raft applies only what this node has
// stored. And its bytes stay until nothing points to it: see sweep.
type bulk struct {
	fs      vfs.FS
	dir     string           // the journal's
	first   map[GroupID]byte // see GroupSpec.Bulky
	writing atomic.Uint64    // the file that the journal appends to, or last did
	grown   signal           // enough for a sweep

	mu    sync.Mutex
	files map[uint64]int64 // that no replay needs, and about how much disk each takes
	room  int64            // the bytes that may be added before the next sweep is due
}

func newBulk(fs vfs.FS, dir string, specs map[GroupID]GroupSpec) *bulk {
	b := &bulk{fs: fs, dir: dir, first: map[GroupID]byte{}, grown: newSignal(), files: map[uint64]int64{}}
	for id, spec := range specs {
		if spec.Bulky != 0 {
			b.first[id] = spec.Bulky
		}
	}
	return b
}

// place is a run of bytes in a file of the journal.
type place struct {
	file                uint64
	offset, length, sum uint32
}

const placeSize = 8 + 3*4

func (p place) append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(out, p.file)
	for _, n := range [...]uint32{p.offset, p.length, p.sum} {
		out = binary.BigEndian.AppendUint32(out, n)
	}
	return out
}

func parsePlace(data []byte) place {
	be := binary.BigEndian
	return place{be.Uint64(data), be.Uint32(data[8:]), be.Uint32(data[12:]), be.Uint32(data[16:])}
}

// placed is some bytes, and where the journal has them. The zero value is nowhere.
type placed struct {
	data []byte
	at   place
}

// find returns the place of part, if it is a slice of p's own bytes that reaches as far as they do.
func (p placed) find(part []byte) (place, bool) {
	skipped := cap(p.data) - cap(part)
	if len(part) == 0 || skipped < 0 || skipped+len(part) > len(p.data) || &p.data[skipped] != &part[0] {
		return place{}, false
	}
	at := place{file: p.at.file, offset: p.at.offset + uint32(skipped), length: uint32(len(part))}
	if skipped+len(part) == len(p.data) && skipped < len(part) { // as for most commits, whose contents have left the processor's caches by now
		at.sum = p.at.sum ^ shiftSum(crc32.Checksum(p.data[:skipped], castagnoli), at.length)
	} else {
		at.sum = crc32.Checksum(part, castagnoli)
	}
	return at, true
}

// covers reports whether a key is bulky. A nil bulk covers none.
func (b *bulk) covers(group GroupID, key []byte) bool {
	return b != nil && len(key) > 0 && key[0] != 0 && b.first[group] == key[0]
}

// inline returns a stored form that has the value itself.
func (b *bulk) inline(group GroupID, key, value []byte) []byte {
	if bytes.HasPrefix(value, []byte(formMark)) && b.covers(group, key) {
		return slices.Concat([]byte(formMark), []byte{formInline}, value)
	}
	return value
}

// form returns the stored form of a value that a command sets, which shares no memory with either.
func (b *bulk) form(group GroupID, key, value []byte, command placed) []byte {
	if len(value) >= leastBulk && b.covers(group, key) {
		if at, ok := command.find(value); ok {
			return at.append(append(append(make([]byte, 0, len(formMark)+1+placeSize), formMark...), formPlaced))
		}
	}
	return append([]byte{}, b.inline(group, key, value)...)
}

// placeOf returns the place in a bulky key's stored form, if it has one.
func placeOf(stored []byte) (place, bool) {
	if rest, marked := bytes.CutPrefix(stored, []byte(formMark)); marked && rest[0] == formPlaced {
		return parsePlace(rest[1:]), true
	}
	return place{}, false
}

// value takes any key's stored form.
func (b *bulk) value(group GroupID, key, stored []byte) []byte {
	if !bytes.HasPrefix(stored, []byte(formMark)) || !b.covers(group, key) {
		return stored
	}
	at, ok := placeOf(stored)
	if !ok {
		return stored[len(formMark)+1:]
	}
	value, err := b.read(at)
	checkOnRead(err)
	return value
}

// length is about that of the value, for any key's stored form.
func (b *bulk) length(group GroupID, key, stored []byte) int {
	if b.covers(group, key) {
		if at, ok := placeOf(stored); ok {
			return int(at.length)
		}
	}
	return len(stored)
}

// values replaces stored forms. Neighbouring keys' values lie far apart, so a disk is given several to read at once.
func (b *bulk) values(group GroupID, pairs []pair) []pair {
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for i, p := range pairs {
		if b.covers(group, p.Key) {
			reads.Go(func() error {
				pairs[i].Value = b.value(group, p.Key, p.Value)
				return nil
			})
		}
	}
	_ = reads.Wait()
	return pairs
}

// read is for a caller that has been in an era since it learned of the place.
func (b *bulk) read(at place) (data []byte, err error) {
	path := journalPath(b.fs, b.dir, at.file)
	if b.fs == vfs.Default && b.writing.Load() == at.file {
		data, err = durable.Read(path, int64(at.offset), int(at.length))
	} else {
		data, err = readPart(b.fs, path, int64(at.offset), int(at.length))
	}
	if err == nil && crc32.Checksum(data, castagnoli) != at.sum {
		err = errors.New("a checksum is wrong")
	}
	if err != nil {
		return nil, damaged(path, err)
	}
	return data, nil
}

func readPart(fs vfs.FS, path string, offset int64, length int) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	return data, errors.Join(err, file.Close())
}

func damaged(path string, cause error) error {
	return fmt.Errorf("%s is damaged (%w); empty the node's directory, and the others will refill it", path, cause)
}

// warm reads the last few files in one pass each, so that loading the logs does not wait for the disk at every entry.
func (b *bulk) warm() {
	files := slices.Sorted(maps.Keys(b.adopted()))
	for _, first := range files[max(len(files)-warmFiles, 0):] {
		file := must(b.fs.Open(journalPath(b.fs, b.dir, first)))
		_, _ = io.Copy(io.Discard, file) // a read that matters will say what is wrong
		check(file.Close())
	}
}

// adopt takes over a file that the journal has finished with.
func (b *bulk) adopt(file uint64) {
	size := must(b.fs.Stat(journalPath(b.fs, b.dir, file))).Size()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.files[file] = size
	b.room -= size
	if b.room < 0 {
		b.grown.raise()
	}
}
