package sqlite

import (
	"bytes"
	"encoding/binary"
)

// Outside WAL mode, a connection keeps its cache for as long as the counter of commits in the database's header is as it last saw it.
// A reset sets that back, and later commits would count up to the same number again, with other contents. So they skip those numbers.

const (
	versionsAt   = 18 // 1 and 1 outside WAL mode. The next byte is the room that each page has for a checksum.
	commitsAt    = 24
	sizeKnownAt  = 92 // as of which commit the header has the database's size
	preambleSize = 100
)

// Commits is what a mount has seen of one file's counter.
type Commits struct {
	Highest uint32
	Spent   uint32 // that, at the last reset
}

func commitsIn(offset int64, data []byte) uint32 {
	if offset != 0 || len(data) < preambleSize || string(data[:len(Magic)]) != Magic || !bytes.HasPrefix(data[versionsAt:], []byte{1, 1, 0}) {
		return 0
	}
	return binary.BigEndian.Uint32(data[commitsAt:])
}

// See is for bytes that are read from the file or written to it. It reports whether c has changed.
func (c *Commits) See(offset int64, data []byte) bool {
	before := c.Highest
	c.Highest = max(before, commitsIn(offset, data))
	return c.Highest != before
}

// Reset is for the instant of one.
func (c *Commits) Reset() { c.Spent = c.Highest }

// Repeats reports whether a write has a counter that a connection may know from before a reset.
func (c *Commits) Repeats(offset int64, data []byte) bool {
	count := commitsIn(offset, data)
	return count != 0 && count <= c.Spent
}

// Skip gives such a write one that none knows. It must be SQLite's own, to which any number will do.
func (c *Commits) Skip(data []byte) {
	if binary.BigEndian.Uint32(data[sizeKnownAt:]) == commitsIn(0, data) {
		binary.BigEndian.PutUint32(data[sizeKnownAt:], c.Highest+1)
	}
	binary.BigEndian.PutUint32(data[commitsAt:], c.Highest+1)
}
