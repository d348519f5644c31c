package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// format is the version of the records and commands that this code reads and writes.
// 2 adds row hosts; 3 inherited databases, the log of merges and tokens; 4 merges that overlap, and markers; 5 gaps in receipts; 6 pasts in place of those, and losses;
// 7 ancestors whose names have moved; 8 where row hosts' primaries run, relocations that keep merges revertible, and nodes' books;
// 9 real databases that leave their server.
// An older manifest takes this version with its next row host, inherited database, merge or token.
const format = 9

// A record's key is one of these bytes, then big-endian numbers.
const (
	rootRecord    = '0'
	branchRecord  = 'b' // id
	cutRecord     = 'c' // marker
	endedRecord   = 'e' // merge id
	hostRecord    = 'h' // id
	tokenRecord   = 'k' // id
	mergeRecord   = 'm' // id
	shelfRecord   = 'n'
	outcomeRecord = 'o' // request id
	receiptRecord = 'r' // target, branch, version
	ageRecord     = 't' // clock, request id
	entryRecord   = 'l' // target, merge id counted down
	writerRecord  = 'w' // branch
	keptRecord    = 'u' // merge id
)

func key(kind byte, numbers ...uint64) []byte {
	k := []byte{kind}
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func put(w consensus.Writer, key []byte, record any) { w.Set(key, codec.Marshal(record)) }

// each decodes every record of one kind, in key order.
func each[T any](r consensus.Reader, kind byte, fn func(T)) error {
	cursor := r.Cursor(key(kind), key(kind+1))
	defer cursor.Close()
	for ok := cursor.First(); ok; ok = cursor.Next() {
		var record T
		if err := codec.Unmarshal(cursor.Value(), &record); err != nil {
			return fmt.Errorf("manifest record %q: %w", cursor.Key(), err)
		}
		fn(record)
	}
	return nil
}

// LoadState rebuilds a State from its records.
func LoadState(r consensus.Reader) (*State, error) {
	s := NewState()
	if err := each(r, rootRecord, func(record root) { s.root = record }); err != nil {
		return nil, err
	}
	if s.Format > format {
		return nil, fmt.Errorf("the manifest has format %d and this tine reads up to %d; upgrade it", s.Format, format)
	}
	return s, errors.Join(
		each(r, shelfRecord, func(shelf Shelf) { s.shelf = shelf }),
		each(r, hostRecord, func(h *Host) { s.hosts.Set(h.ID, h) }),
		each(r, cutRecord, func(cut *branch.Cut) { s.cuts[cut.Rows.Marker] = &heldCut{Cut: cut} }),
		each(r, branchRecord, func(b Branch) { s.link(b) }),
		each(r, keptRecord, s.linkKept),
		each(r, mergeRecord, s.linkMerge),
		each(r, endedRecord, func(m Merge) {
			m.Report = m.Report.brief()
			s.recent = append(s.recent, m)
		}),
		each(r, tokenRecord, s.tokens.link),
		each(r, writerRecord, s.writers.Load),
		each(r, receiptRecord, s.loadReceipt),
	)
}
