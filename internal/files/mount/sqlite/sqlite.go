// Package sqlite is what both kinds of mount know of SQLite's files and locks, to keep a database sound whose programs outlive a reset.
// It all comes from sqlite.org/fileformat2.html and sqlite.org/walformat.html. See journal/replacing-sqlite-databases.md.
package sqlite

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// Bytes is the range of a record lock, with both its ends.
type Bytes struct{ First, Last uint64 }

var (
	// DatabaseLocks are held during a transaction. In WAL mode one is shared for as long as the connection lasts.
	DatabaseLocks = Bytes{1 << 30, 1<<30 + 511}
	// IndexLocks are held during a transaction, checkpoint or recovery in WAL mode.
	IndexLocks = Bytes{120, 127}
)

// Has reports whether a lock that begins at a byte is one of these. One on a whole file is not.
func (b Bytes) Has(first uint64) bool { return b.First <= first && first <= b.Last }

// An index begins with two copies of its header. A connection keeps its cache for as long as the header is as it last saw it.
// If the copies differ, it rebuilds the index from the log.
const (
	HeadersSize = 2 * headerSize
	headerSize  = 48
	counterAt   = 8 // of transactions, which is only ever compared
	builtAt     = 12
	checksumAt  = 40
)

// Stamp returns headers that mean the same as those given, and that no connection has seen. It returns nil if the index has yet to be rebuilt.
func Stamp(headers []byte) []byte {
	if len(headers) != HeadersSize || headers[builtAt] == 0 || !bytes.Equal(headers, sealed(headers)) {
		return nil
	}
	header := slices.Clone(headers)
	at, counter := Spoil()
	copy(header[at:], counter)
	return sealed(header)
}

// Spoil returns a write after which an index is rebuilt, and which does not disturb a transaction that is reading it.
func Spoil() (offset int64, data []byte) {
	return counterAt, binary.NativeEndian.AppendUint32(nil, rand.Uint32())
}

// sealed returns both copies of a header, with its checksum.
func sealed(header []byte) []byte {
	order := binary.NativeEndian
	sum := checksum{order: order}
	sum.add(header[:checksumAt])
	return bytes.Repeat(order.AppendUint32(order.AppendUint32(slices.Clone(header[:checksumAt]), sum.a), sum.b), 2)
}
