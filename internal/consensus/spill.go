package consensus

// While a follower receives a large snapshot, its leader may log more than fits in memory. If those entries were dropped, the
// follower would need another snapshot, and perhaps never catch up. So they spill: they leave memory and stay on disk, from
// where Raft reads them for that follower. They never change, since they have been applied.

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A group's spilled entries may take this many times the disk that its state does. Beyond that, another snapshot costs less.
const spillFactor = 4

// drop takes the entries up to an index from memory, and from the disk unless a follower needs them.
func (l *raftLog) drop(index uint64, size int64) {
	start, needed := must(l.FirstIndex())-1, l.needed.Load()
	if needed != 0 && needed <= index && l.spilledBytes+size <= spillFactor*l.group.host.state.size(l.group.ID()) {
		l.spilledBytes += size
		l.store.write(logWrite{fill: func(b *pebble.Batch) { l.erase(b, 0, start) }}) // so that db shows them all
		l.cutting.Lock()
		defer l.cutting.Unlock()
		if must(l.FirstIndex())-1 == start { // or a snapshot has replaced them
			l.spilledAfter.Store(start)
			_ = l.Compact(index)
		}
		return
	}
	l.spilledAfter.Store(0)
	l.spilledBytes = 0
	if l.Compact(index) == nil {
		l.store.queue.put(logWrite{fill: func(b *pebble.Batch) { l.erase(b, 0, index) }})
	}
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) {
	first, err := l.MemoryStorage.FirstIndex() // before the other, which is set before this moves
	if after := l.spilledAfter.Load(); after != 0 {
		return after + 1, nil
	}
	return first, err
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	term, err := l.MemoryStorage.Term(index)
	if !errors.Is(err, raft.ErrCompacted) {
		return term, err
	}
	entries, err := l.spilled(index, index+1, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(from, to, maxSize uint64) ([]*pb.Entry, error) {
	entries, err := l.MemoryStorage.Entries(from, to, maxSize)
	if !errors.Is(err, raft.ErrCompacted) || from <= l.spilledAfter.Load() {
		return entries, err
	}
	return l.spilled(from, min(to, must(l.MemoryStorage.FirstIndex())), maxSize)
}

// spilled returns at least one entry, or ErrCompacted.
func (l *raftLog) spilled(from, to, maxSize uint64) (entries []*pb.Entry, _ error) {
	defer l.group.host.state.joinEra().leave()
	iter := entryIter(l.store.db, l.group.ID()) // before the check, since entries are disowned before they are erased
	defer func() { check(iter.Close()) }()
	if after := l.spilledAfter.Load(); after == 0 || from < after {
		return nil, raft.ErrCompacted
	}
	var size uint64
	for ok := iter.SeekGE(entryKey(l.group.ID(), from)); ok && from < to; ok = iter.Next() {
		entry, _ := l.load(iter)
		size += uint64(entriesSize([]*pb.Entry{entry}))
		if entry.GetIndex() != from || len(entries) > 0 && size > maxSize {
			break
		}
		entries, from = append(entries, entry), from+1
	}
	if len(entries) == 0 {
		return nil, raft.ErrCompacted
	}
	return entries, nil
}

// logLimit bounds the memory that one group's applied entries take.
func (h *Host) logLimit() int64 { return 4 * h.config.LogBytes }
