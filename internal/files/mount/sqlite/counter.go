package sqlite

import (
	"bytes"
	"encoding/binary"
)

// Outside WAL mode, a connection keeps its cache for as long as the counter of commits in the database's header is as it last saw it, and its schema
// likewise by another. A move or merge can bring the same numbers with other contents, and after a reset later commits would count up to them again.
// So SQLite is shown an alias for any number that a connection may know from before, and its commits skip those numbers.

const (
	versionsAt  = 18 // 1 and 1 outside WAL mode. The next byte is the room that each page has for a checksum.
	commitsAt   = 24
	schemasAt   = 40
	sizeKnownAt = 92 // as of which commit the header has the database's size

	// PreambleSize is that of the database's header.
	PreambleSize = 100
)

// Counter is what a mount has seen of one of them.
type Counter struct {
	Highest     uint32
	Spent       uint32 // a connection may know any number up to this with other contents
	True, Alias uint32 // the last number to be given one, or zero
}

func (c *Counter) spend() { *c = Counter{Highest: c.Highest, Spent: c.Highest} }

func (c *Counter) isSpent(count uint32) bool { return count != 0 && count <= c.Spent }

// misleads reports whether a number needs an alias. One that was an alias until SQLite committed it does not.
func (c *Counter) misleads(count uint32) bool {
	return c.isSpent(count) && (count != c.True || count != c.Alias)
}

func (c *Counter) shown(count uint32) uint32 {
	if !c.isSpent(count) {
		return count
	}
	if count != c.True {
		c.Highest++
		c.Spent, c.True, c.Alias = c.Highest, count, c.Highest
	}
	return c.Alias
}

// Counters is both, of one file.
type Counters struct {
	Commits, Schemas Counter
	plain            bool // its header has been seen to need no alias
}

// countsIn returns zeros unless the bytes have the header of a database outside WAL mode.
func countsIn(offset int64, data []byte) (commits, schemas uint32) {
	if offset != 0 || len(data) < PreambleSize || string(data[:len(Magic)]) != Magic || !bytes.HasPrefix(data[versionsAt:], []byte{1, 1, 0}) {
		return 0, 0
	}
	return binary.BigEndian.Uint32(data[commitsAt:]), binary.BigEndian.Uint32(data[schemasAt:])
}

// Follows reports whether a file's preamble may be a later one of a database's, since neither counter has gone back.
// Idle says that it shows no commit, though the database is outside WAL mode and so counts each.
func Follows(was, now []byte) (follows, idle bool) {
	if len(now) < PreambleSize || !HasHeader(0, now) {
		return false, false
	}
	gain := func(at int) int32 {
		return int32(binary.BigEndian.Uint32(now[at:]) - binary.BigEndian.Uint32(was[at:]))
	}
	return gain(commitsAt) >= 0 && gain(schemasAt) >= 0, gain(commitsAt) == 0 && was[versionsAt] == 1
}

func setCommits(header []byte, count uint32) {
	if bytes.Equal(header[sizeKnownAt:][:4], header[commitsAt:][:4]) {
		binary.BigEndian.PutUint32(header[sizeKnownAt:], count)
	}
	binary.BigEndian.PutUint32(header[commitsAt:], count)
}

// See is for bytes that are read from the file or written to it. It reports whether a Counter has changed.
func (c *Counters) See(offset int64, data []byte) bool {
	commits, schemas := countsIn(offset, data)
	if commits == 0 {
		return false
	}
	higher := commits > c.Commits.Highest || schemas > c.Schemas.Highest
	c.Commits.Highest, c.Schemas.Highest = max(c.Commits.Highest, commits), max(c.Schemas.Highest, schemas)
	c.plain = !c.Commits.misleads(commits) && !c.Schemas.misleads(schemas)
	return higher
}

// Replace is for a change of the contents that no program has made through this mount.
func (c *Counters) Replace() {
	c.Commits.spend()
	c.plain = false
}

// Diverge is Replace for contents that need not be a later state of the last.
func (c *Counters) Diverge() {
	c.Schemas.spend()
	c.Replace()
}

// Close is for when no program has the file open, and so none has a cache.
func (c *Counters) Close() {
	*c = Counters{Commits: Counter{Highest: c.Commits.Highest}, Schemas: Counter{Highest: c.Schemas.Highest}}
}

// MayMislead reports whether Disguise may have anything to do.
func (c *Counters) MayMislead() bool { return c.Commits.Spent != 0 && !c.plain }

// Disguise puts aliases in the file's first bytes, which must have been seen. They are still a sound database's.
func (c *Counters) Disguise(header []byte) {
	if commits, schemas := countsIn(0, header); commits != 0 {
		setCommits(header, c.Commits.shown(commits))
		binary.BigEndian.PutUint32(header[schemasAt:], c.Schemas.shown(schemas))
	}
}

// Repeats reports whether a write has a counter of commits that a connection may know from before.
func (c *Counters) Repeats(offset int64, data []byte) bool {
	commits, _ := countsIn(offset, data)
	return c.Commits.isSpent(commits)
}

// Skip gives such a write one that none knows. It must be SQLite's own, to which any number will do.
func (c *Counters) Skip(data []byte) { setCommits(data, c.Commits.Highest+1) }

// Adopt precedes See for a write of SQLite's own, which has the alias that it was shown. It reports whether a Counter has changed.
func (c *Counters) Adopt(offset int64, data []byte) bool {
	_, schemas := countsIn(offset, data)
	adopts := schemas == c.Schemas.Alias && schemas != c.Schemas.True
	if adopts {
		c.Schemas.True = schemas
	}
	return adopts
}
