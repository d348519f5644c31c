package gitrepo

import (
	"bytes"
	"encoding/binary"
	"time"
)

// Where an index entry keeps each part of its stat data.
const changedAt, modifiedAt, inodeAt, modeAt, sizeAt = 0, 8, 20, 24, 36

// Stat is what git remembers of a file, so as not to read it again. Times are in Unix nanoseconds.
type Stat struct {
	Changed, Modified int64
	Inode, Size       uint32 // their low bits
}

func (e IndexEntry) word(at int) uint32 { return binary.BigEndian.Uint32(e.fixed[at:]) }

// Stat returns the entry's stat data.
func (e IndexEntry) Stat() Stat {
	instant := func(at int) int64 { return time.Unix(int64(e.word(at)), int64(e.word(at+4))).UnixNano() }
	return Stat{Changed: instant(changedAt), Modified: instant(modifiedAt), Inode: e.word(inodeAt), Size: e.word(sizeAt)}
}

// StagesSame reports whether two entries of one path have the same mode, hash and flags.
func (e IndexEntry) StagesSame(other IndexEntry) bool {
	return e.word(modeAt) == other.word(modeAt) && bytes.Equal(e.fixed[statSize:], other.fixed[statSize:])
}

// SetStat gives the entry new stat data. The owner and device are the model's.
func (e IndexEntry) SetStat(model IndexEntry, s Stat) {
	const second = int64(time.Second)
	copy(e.fixed[:statSize], model.fixed)
	for at, word := range map[int]uint32{
		changedAt: uint32(s.Changed / second), changedAt + 4: uint32(s.Changed % second),
		modifiedAt: uint32(s.Modified / second), modifiedAt + 4: uint32(s.Modified % second),
		inodeAt: s.Inode, sizeAt: s.Size,
	} {
		binary.BigEndian.PutUint32(e.fixed[at:], word)
	}
}
