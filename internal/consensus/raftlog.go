package consensus

import (
	"encoding/binary"
	"maps"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// entryOverhead is roughly the memory that an entry takes beside its command.
const entryOverhead = 160

type hardState struct {
	Term   uint64 `cbor:"1,keyasint"`
	Vote   uint64 `cbor:"2,keyasint"`
	Commit uint64 `cbor:"3,keyasint"`
}

// raftLog is one group's log. Its durable entries are all in memory too, unless they
// have spilled (see spill.go). On disk they are contiguous, and the first one
// marks where the log was cut: only its index and term count.
type raftLog struct {
	*raft.MemoryStorage
	group *Group
	store *logStore
	// needed is the lowest index that a live follower has yet to get, or 0.
	needed atomic.Uint64

	spilledAfter atomic.Uint64 // where the log was cut, if some entries are only on disk; or else 0
	spilledBytes int64         // owned by cut
	cutting      sync.Mutex    // keeps a spill apart from a restart

	placesMu sync.Mutex
	places   map[entryID]place // of durable entries that have yet to be applied

	// Owned by the running replica.
	hard hardState
	last uint64
}

// entryID determines an entry's command.
type entryID struct{ index, term uint64 }

func idOf(e *pb.Entry) entryID { return entryID{e.GetIndex(), e.GetTerm()} }

// loadLog reads g's log and squares it with g's state, which is ahead of it
// after a crash in the middle of installing a snapshot.
func loadLog(g *Group, at position) *raftLog {
	l := &raftLog{MemoryStorage: raft.NewMemoryStorage(), group: g, store: g.host.log, places: map[entryID]place{}}
	l.hard = getRecord[hardState](l.store.db, g.ID(), tagHard)
	if at.Index == 0 {
		l.hard.Commit = 0
		return l
	}
	var entries []*pb.Entry
	var size int64
	iter := entryIter(l.store.db, g.ID())
	for ok := iter.First(); ok; ok = iter.Next() {
		entry, where := l.load(iter)
		if where.length > 0 && entry.GetIndex() > at.Index {
			l.places[idOf(entry)] = where
		}
		entries = append(entries, entry)
		size += entriesSize(entries[len(entries)-1:])
		for size > g.host.logLimit() && len(entries) > 1 && entries[0].GetIndex() < at.Index { // these had spilled
			size -= entriesSize(entries[:1])
			entries[0], entries = nil, entries[1:]
		}
	}
	check(iter.Close())
	if len(entries) > 0 {
		first := entries[0]
		if i := at.Index - first.GetIndex(); i < uint64(len(entries)) && entries[i].GetTerm() == at.Term {
			check(l.ApplySnapshot(position{Index: first.GetIndex(), Term: first.GetTerm()}.snapshot()))
			check(l.Append(entries[1:]))
			l.last = entries[len(entries)-1].GetIndex()
			l.hard.Commit = max(l.hard.Commit, at.Index)
			g.host.logged.Add(entriesSize(entries))
			return l
		}
	}
	l.restart(at)
	return l
}

func entryIter(db *pebble.DB, id GroupID) *pebble.Iterator {
	return must(db.NewIter(&pebble.IterOptions{LowerBound: entryKey(id, 0), UpperBound: entryKey(id, math.MaxUint64)}))
}

// A stored entry that begins with placedEntry, as no protobuf does, has the place of its command and then the rest.
const placedEntry = 0

// splitEntry returns the zero place for an entry that has its command with it.
func splitEntry(iter *pebble.Iterator) (at place, encoded []byte) {
	encoded = must(iter.ValueAndErr())
	if encoded[0] == placedEntry {
		return parsePlace(encoded[1:]), encoded[1+placeSize:]
	}
	return place{}, encoded
}

func (l *raftLog) load(iter *pebble.Iterator) (*pb.Entry, place) {
	at, encoded := splitEntry(iter)
	entry := new(pb.Entry)
	check(proto.Unmarshal(encoded, entry))
	if at.length > 0 {
		entry.Data = must(l.store.journal.bulk.read(at))
	}
	return entry, at
}

// logStart returns the index at which a group's stored log was cut, or 0.
func logStart(db *pebble.DB, id GroupID) (index uint64) {
	iter := entryIter(db, id)
	if iter.First() {
		index = binary.BigEndian.Uint64(iter.Key()[prefixSize:])
	}
	check(iter.Close())
	return index
}

func entriesSize(entries []*pb.Entry) (size int64) {
	for _, e := range entries {
		size += entryOverhead + int64(len(e.GetData()))
	}
	return size
}

func (p position) snapshot() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &p.Index, Term: &p.Term, ConfState: p.Members.confState()}}
}

func (l *raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := l.hard
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit}, l.group.position().Members.confState(), nil
}

// Snapshot describes the state. The keys travel apart from Raft's message.
func (l *raftLog) Snapshot() (*pb.Snapshot, error) { return l.group.position().snapshot(), nil }

func (l *raftLog) put(b *pebble.Batch, e *pb.Entry) {
	key := entryKey(l.group.ID(), e.GetIndex())
	if l.group.spec.Bulky != 0 && len(e.GetData()) >= leastBulk {
		at := l.store.journal.place(e.GetData())
		rest := &pb.Entry{Term: e.Term, Index: e.Index, Type: e.Type}
		check(b.Set(key, must(proto.MarshalOptions{}.MarshalAppend(at.append(append(make([]byte, 0, 64), placedEntry)), rest)), nil))
		l.placesMu.Lock()
		defer l.placesMu.Unlock()
		l.places[idOf(e)] = at // Raft has it applied only once this write is durable
		return
	}
	set := b.SetDeferred(len(key), proto.Size(e)) // so that the entry is encoded in place
	copy(set.Key, key)
	must(proto.MarshalOptions{}.MarshalAppend(set.Value[:0], e))
	check(set.Finish())
}

// claim returns the place of a committed entry's command, if it has one, and forgets it.
func (l *raftLog) claim(e *pb.Entry) placed {
	l.placesMu.Lock()
	defer l.placesMu.Unlock()
	at, ok := l.places[idOf(e)]
	if !ok {
		return placed{}
	}
	delete(l.places, idOf(e))
	return placed{e.GetData(), at}
}

// forgetPlaces is for the entries, through an index, that were replaced before they could be applied.
func (l *raftLog) forgetPlaces(through uint64) {
	l.placesMu.Lock()
	defer l.placesMu.Unlock()
	maps.DeleteFunc(l.places, func(id entryID, _ place) bool { return id.index <= through })
}

func (l *raftLog) erase(b *pebble.Batch, from, to uint64) {
	check(b.DeleteRange(entryKey(l.group.ID(), from), entryKey(l.group.ID(), to), nil))
}

// append queues entries and the hard state for the next dispatch, and calls durable when they are.
func (l *raftLog) append(entries []*pb.Entry, durable func()) {
	hard, oldLast := l.hard, l.last
	if len(entries) > 0 {
		l.last = entries[len(entries)-1].GetIndex()
		l.group.host.logged.Add(entriesSize(entries))
	}
	last := l.last
	l.store.queue.add(logWrite{
		promise: true,
		fill: func(b *pebble.Batch) {
			if last < oldLast {
				l.erase(b, last+1, oldLast+1)
			}
			for _, e := range entries {
				l.put(b, e)
			}
			setRecord(b, l.group.ID(), tagHard, hard)
		},
		durable: func() {
			check(l.Append(entries))
			durable()
		},
	})
}

// restart durably empties the log, to go on from a state that is durable.
func (l *raftLog) restart(at position) {
	if l.hard.Term < at.Term {
		l.hard = hardState{Term: at.Term}
	}
	l.hard.Commit, l.last = at.Index, at.Index
	l.cutting.Lock()
	defer l.cutting.Unlock()
	l.spilledAfter.Store(0)
	l.store.write(logWrite{promise: true, fill: func(b *pebble.Batch) {
		l.erase(b, 0, math.MaxUint64)
		l.put(b, &pb.Entry{Index: &at.Index, Term: &at.Term})
		setRecord(b, l.group.ID(), tagHard, l.hard)
	}})
	l.forgetPlaces(math.MaxUint64)
	check(l.ApplySnapshot(at.snapshot()))
}

// exceeds reports whether the stored entries after one index and up to another take more than limit bytes.
func (l *raftLog) exceeds(after, upTo uint64, limit int64) bool {
	upTo = min(upTo, must(l.LastIndex()))
	if upTo <= after {
		return false
	}
	entries, err := l.MemoryStorage.Entries(after+1, upTo+1, uint64(limit))
	return err == nil && (uint64(len(entries)) < upTo-after || entriesSize(entries) > limit)
}

// isLong reports whether the entries up to an index take more than limit bytes, or some have spilled.
func (l *raftLog) isLong(upTo uint64, limit int64) bool {
	return l.spilledAfter.Load() != 0 || l.exceeds(must(l.MemoryStorage.FirstIndex())-1, upTo, limit)
}

// cut drops entries up to flushed, an index whose state is durable. It spares
// the last keep bytes, and up to limit bytes that a follower is known to need.
func (l *raftLog) cut(flushed uint64, keep, limit int64) {
	l.forgetPlaces(flushed)
	first := must(l.MemoryStorage.FirstIndex())
	if flushed < first || flushed > must(l.LastIndex()) { // the state is ahead while a snapshot is being installed
		return
	}
	entries, err := l.MemoryStorage.Entries(first, flushed+1, math.MaxUint64)
	if err != nil { // a snapshot has just replaced them
		return
	}
	needed, size := l.needed.Load(), int64(0)
	for i := len(entries) - 1; i >= 0; i-- {
		index := entries[i].GetIndex()
		size += entriesSize(entries[i : i+1])
		if size > limit || size > keep && (needed == 0 || index < needed) {
			l.drop(index, entriesSize(entries[:i+1]))
			return
		}
	}
}
