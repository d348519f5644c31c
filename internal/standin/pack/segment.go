package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/tinedb/tine/internal/blob"
)

// A segment NAME.pack is a run of records:
//
//	magic | length of the ID, in a byte | ID | the blob's stored bytes
//
// The blob's own checksums cover its ID, and the ID gives its length, so a
// record needs no more. Zeros may follow the last. NAME.dead lists the records that have been deleted, as
// an offset and its complement. The two files go together, so no tombstone
// outlives what it hides.
const (
	magic         = "\x89TP1" // ends in the version of the format
	packSuffix    = ".pack"
	deadSuffix    = ".dead"
	tombstoneSize = 8
)

type segment struct {
	path string // without a suffix
	file *os.File

	size, live int64     // in bytes
	ids        []blob.ID // of its records, live or not
	unburied   []byte    // tombstones that are not durable yet
	buried     int64     // the length of those that are
	wasteful   time.Time // since when a quarter has been dead
}

// place is where one record lies.
type place struct {
	id      blob.ID
	segment *segment
	offset  int64
}

func headerSize(id blob.ID) int64 { return int64(len(magic) + 1 + len(id)) }

func recordSize(id blob.ID) int64 { return headerSize(id) + id.StoredSize() }

func appendRecord(to []byte, id blob.ID, stored []byte) []byte {
	return append(append(append(append(to, magic...), byte(len(id))), id...), stored...)
}

// parseRecord returns the ID of the sound record at the start of data, if there is one.
func parseRecord(data []byte) (blob.ID, bool) {
	rest, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok || len(rest) == 0 || len(rest) <= int(rest[0]) {
		return "", false
	}
	id := blob.ID(rest[1:][:rest[0]])
	return id, id.Valid() && recordSize(id) <= int64(len(data)) && blob.Verify(id, data[headerSize(id):recordSize(id)]) == nil
}

func tombstone(offset int64) uint64 { return uint64(offset)<<32 | uint64(^uint32(offset)) }

// openSegment returns a segment and its live records. It steps over what is
// torn or damaged, so one bad byte costs one blob.
func openSegment(path string) (*segment, []place, error) {
	tombstones, err := os.ReadFile(path + deadSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	data, err := os.ReadFile(path + packSuffix)
	if err != nil {
		return nil, nil, err
	}
	s := &segment{path: path, size: int64(len(data))}
	dead := map[uint64]bool{}
	for ; s.buried+tombstoneSize <= int64(len(tombstones)); s.buried += tombstoneSize {
		dead[binary.LittleEndian.Uint64(tombstones[s.buried:])] = true
	}
	var places []place
	for offset := int64(0); offset < s.size; {
		id, ok := parseRecord(data[offset:])
		if !ok {
			skip := bytes.Index(data[offset+1:], []byte(magic))
			offset += 1 + int64(skip)
			if skip < 0 {
				break
			}
			continue
		}
		if !dead[tombstone(offset)] {
			places = append(places, place{id, s, offset})
		}
		offset += recordSize(id)
	}
	s.file, err = os.Open(path + packSuffix)
	return s, places, err
}

// bury makes tombstones durable, apart from the directory entry of their file.
func (s *segment) bury(tombstones []byte) error {
	file, err := os.OpenFile(s.path+deadSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(tombstones, s.buried)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		s.buried += int64(len(tombstones))
	}
	return err
}
