package consensus

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// staging is the Writer for a run of commands. It keeps their writes in a map, and hands them to
// Pebble in key order, each key once: a skip list takes neighbouring keys for a fraction of what
// scattered ones cost, and commands keep rewriting the same few records.
//
// Invariant: the group's keys are those of batch, overlaid with writes.
type staging struct {
	db     *pebble.DB
	group  GroupID
	batch  *pebble.Batch     // indexed; nil until a range needs it
	writes map[string][]byte // nil for a deletion
}

func newStaging(db *pebble.DB, group GroupID) *staging {
	return &staging{db: db, group: group, writes: map[string][]byte{}}
}

func (s *staging) Get(key []byte) ([]byte, bool) {
	if value, ok := s.writes[string(key)]; ok {
		return value, value != nil
	}
	if s.batch != nil {
		return reader{s.batch, s.group}.Get(key)
	}
	return reader{s.db, s.group}.Get(key)
}

func (s *staging) Set(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	s.writes[string(key)] = bytes.Clone(value)
}

func (s *staging) Delete(key []byte) { s.writes[string(key)] = nil }

func (s *staging) Cursor(lo, hi []byte) Cursor { return s.indexed().Cursor(lo, hi) }

func (s *staging) DeleteRange(lo, hi []byte) { s.indexed().DeleteRange(lo, hi) }

func (s *staging) indexed() writer {
	if s.batch == nil {
		s.batch = s.db.NewIndexedBatch()
	}
	s.spill()
	return newWriter(s.batch, s.group)
}

func (s *staging) spill() {
	if len(s.writes) == 0 {
		return
	}
	stored := append(make([]byte, 0, 128), diskKey(s.group, tagData, nil)...)
	for _, key := range slices.Sorted(maps.Keys(s.writes)) {
		stored = append(stored[:prefixSize], key...)
		if value := s.writes[key]; value == nil {
			check(s.batch.Delete(stored, nil))
		} else {
			check(s.batch.Set(stored, value, nil))
		}
	}
	s.writes = map[string][]byte{}
}

// finish returns all the writes, for the caller to commit and close.
func (s *staging) finish() *pebble.Batch {
	if s.batch == nil {
		s.batch = s.db.NewBatch()
	}
	s.spill()
	return s.batch
}
