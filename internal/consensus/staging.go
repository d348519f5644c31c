package consensus

import (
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
	bulk   *bulk
	batch  *pebble.Batch     // indexed; nil until a range needs it
	writes map[string][]byte // in their stored form; nil for a deletion

	command placed // that is being applied
	size    int    // about the memory that all its writes have taken

	asked struct{ reads, writes int } // by the commands, for the metrics
}

func newStaging(db *pebble.DB, group GroupID, bulk *bulk) *staging {
	return &staging{db: db, group: group, bulk: bulk, writes: map[string][]byte{}}
}

func (s *staging) Get(key []byte) ([]byte, bool) {
	s.asked.reads++
	if value, ok := s.writes[string(key)]; ok {
		return s.bulk.value(s.group, key, value), value != nil
	}
	if s.batch != nil {
		return reader{s.batch, s.group, s.bulk}.Get(key)
	}
	return reader{s.db, s.group, s.bulk}.Get(key)
}

func (s *staging) Set(key, value []byte) {
	s.asked.writes++
	s.put(key, s.bulk.form(s.group, key, value, s.command))
}

func (s *staging) Delete(key []byte) {
	s.asked.writes++
	s.put(key, nil)
}

// writeOverhead is what the map or the batch's index takes for a key.
const writeOverhead = 64

func (s *staging) put(key, stored []byte) {
	s.writes[string(key)] = stored
	s.size += writeOverhead + len(key) + len(stored)
}

func (s *staging) Cursor(lo, hi []byte) Cursor {
	s.asked.reads++
	return reader{s.indexed().batch, s.group, s.bulk}.Cursor(lo, hi)
}

func (s *staging) DeleteRange(lo, hi []byte) {
	s.asked.writes++
	s.indexed().DeleteRange(lo, hi)
}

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
