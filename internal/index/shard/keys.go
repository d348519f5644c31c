package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// table is the first byte of a stored key. Numbers follow it, eight bytes each
// and big-endian, and then any text. A version's key starts with its space.
type table byte

const (
	branches table = 'b' // branch → Branch
	current  table = 'c' // branch, key → its latest Version, which may be a deletion
	history  table = 'h' // branch, len(key), key, to → a closed Version
	changes  table = 'l' // version → Change
	byAge    table = 'w' // version, key → nothing: see recent.go
	requests table = 'q' // branch, request id → nothing
	answers  table = 'o' // branch, generation, request id → its answer
	locks    table = 'm' // branch → lock of its staged merge
	staged   table = 'n' // branch, and a number for each Part → the writes of its staged merge
	parts    table = 'a' // branch, merge, attempt, number → the writes of a Part
	fences   table = 'f' // last slot of a range → first slot
	dropping table = 'd' // branch → where its sweep stopped, until its versions are gone
	kept     table = 'k' // branch, cut → nothing
	pins     table = 'p' // branch, cut, to, key → nothing
	unpinned table = 'u' // branch, cut → where its sweep stopped, until its pins are gone
	refs     table = 'r' // owner, blob → ref
	spent    table = 'x' // blob → nothing: committed once, and since released
	suspects table = 'g' // blob → suspicion
	youngs   table = 'y' // see young.go

	tails      table = 't' // branch, version → record
	tailsByAge table = 'T' // Tail.Began, branch → nothing

	steps table = 'N' // branch, merge, attempt, number → the writes of a Part that is a step

	narrows  table = 'K' // Narrow.Before → Narrow.After
	around   table = 'A' // len(key), key, Narrow.Before → Narrow.After
	aroundOf table = 'B' // Narrow.Before, key → nothing

	predecessors table = 'P' // handle, branch → predecessor
	testimonies  table = 'X' // database server → what it must have
	markers      table = 'W' // database server → its latest marker, as format 6 kept it
	spared       table = 'S' // branch → nothing: it is among those, so its answers are not swept
)

var metaKey = []byte{'#'}

func (t table) key(numbers ...uint64) []byte {
	key := append(make([]byte, 0, 96), byte(t))
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func (t table) of(id branch.ID) []byte { return t.key(uint64(id)) }

func (t table) text(text string) []byte { return append(t.key(), text...) }

func refKey(id blob.ID) []byte { return append(refs.of(id.Owner()), id...) }

func currentKey(id branch.ID, key string) []byte { return append(current.of(id), key...) }

func historyKey(id branch.ID, key string, to branch.Version) []byte {
	return binary.BigEndian.AppendUint64(append(history.key(uint64(id), uint64(len(key))), key...), uint64(to))
}

// number returns the i-th number of a stored key.
func number(key []byte, i int) uint64 { return binary.BigEndian.Uint64(key[1+8*i:]) }

// tail returns the text after the n numbers of a stored key.
func tail(key []byte, n int) string { return string(key[1+8*n:]) }

// end returns the first key after all that start with prefix.
func end(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return append(prefix[:last:last], prefix[last]+1)
}

// State reads one instant of a shard.
type State struct {
	KV   consensus.Reader
	Home Home
}

// Meta returns the state of the shard as a whole.
func (s State) Meta() Meta {
	if meta, ok := load[Meta](s, metaKey); ok {
		return meta
	}
	return Meta{Format: format}
}

// between yields the pairs in [lo, hi), each valid until the next.
func (s State) between(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		cursor := s.KV.Cursor(lo, hi)
		defer cursor.Close()
		for ok := cursor.First(); ok && yield(cursor.Key(), cursor.Value()); ok = cursor.Next() {
		}
	}
}

func (s State) under(prefix []byte) iter.Seq2[[]byte, []byte] { return s.between(prefix, end(prefix)) }

// resume is under, from the key at which an earlier pass stopped. Stepping over
// what that pass deleted would make a long sweep quadratic.
func (s State) resume(prefix, stopped []byte) iter.Seq2[[]byte, []byte] {
	hi := string(end(prefix))
	return s.between([]byte(min(max(string(prefix), string(stopped)), hi)), []byte(hi))
}

// lastNumber returns the first number of a table's last key.
func (s State) lastNumber(t table) (uint64, bool) {
	cursor := s.KV.Cursor(t.key(), end(t.key()))
	defer cursor.Close()
	if !cursor.SeekLT(end(t.key())) {
		return 0, false
	}
	return number(cursor.Key(), 0), true
}

func (s State) has(key []byte) bool {
	_, ok := s.KV.Get(key)
	return ok
}

func (s State) hasUnder(prefix []byte) bool {
	for range s.under(prefix) {
		return true
	}
	return false
}

func (s State) keysUnder(prefix []byte) (keys [][]byte) {
	for key := range s.under(prefix) {
		keys = append(keys, bytes.Clone(key))
	}
	return keys
}

func (s *step) deleteUnder(prefix []byte) {
	for _, key := range s.keysUnder(prefix) {
		s.w.Delete(key)
	}
}

func load[T any](s State, key []byte) (value T, ok bool) {
	data, ok := s.KV.Get(key)
	if ok {
		value = decode[T](data)
	}
	return value, ok
}

// decode reads what this package stored. The disk checks its own sums, so a failure is a bug.
func decode[T any](data []byte) (value T) {
	if err := codec.Unmarshal(data, &value); err != nil {
		panic(fmt.Sprintf("stored %T is damaged: %v", value, err))
	}
	return value
}
