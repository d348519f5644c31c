package consensus

// What the journal must keep is found by looking at what points into it. So no deletion, snapshot or crash has to keep an account.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/fault"
)

const (
	// sweepEvery is for a node that writes little.
	sweepEvery = time.Minute
	// spareBulk is how much garbage is not worth a sweep, nor any holes.
	spareBulk = 4 * journalBytes
	// A file goes whole once all in it has died, as most does within minutes. A few survivors would keep it for half an
	// hour, so holes are made between them, emptiest file first, while the files take over maxBloat times what lives.
	maxBloat  = 2
	holeBlock = 4 << 10
)

// bulkyKeys yields a group's, with their stored forms. Both are valid until the next.
func (s *stateStore) bulkyKeys(source pebble.Reader, group GroupID) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		first := s.bulk.first[group]
		c := reader{source, group, nil}.Cursor([]byte{first}, nil)
		defer c.Close()
		for ok := first != 0 && c.First(); ok && c.Key()[0] == first && yield(c.Key(), c.Value()); ok = c.Next() {
		}
	}
}

func (s *stateStore) visitPlaces(source pebble.Reader, group GroupID, visit func(place)) {
	for _, stored := range s.bulkyKeys(source, group) {
		if at, ok := placeOf(stored); ok {
			visit(at)
		}
	}
}

// visitAllPlaces visits those of the present state, and of removed copies' last states.
func (s *stateStore) visitAllPlaces(visit func(place)) {
	for group := range s.bulk.first {
		s.visitPlaces(s.of(group), group, visit)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for snapshot, group := range s.parted {
		s.visitPlaces(snapshot, group, visit)
	}
}

func (l *logStore) visitPlaces(visit func(place)) {
	for group := range l.journal.bulk.first {
		iter := entryIter(l.db, group)
		for ok := iter.First(); ok; ok = iter.Next() {
			if at, _ := splitEntry(iter); at.length > 0 {
				visit(at)
			}
		}
		check(iter.Close())
	}
}

// checkPlaces refuses, at a start, a state that points into a file which is not there.
func (s *stateStore) checkPlaces() (err error) {
	files := s.bulk.adopted()
	s.visitAllPlaces(func(at place) {
		if _, ok := files[at.file]; !ok && err == nil {
			err = damaged(journalPath(s.bulk.fs, s.bulk.dir, at.file), fs.ErrNotExist)
		}
	})
	return err
}

func (b *bulk) adopted() map[uint64]int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.files)
}

// survivors is what lives in one file.
type survivors struct {
	file        uint64
	runs        [][2]uint32 // from and to, in whole blocks; they may overlap
	bytes, disk int64
}

func (v *survivors) add(at place) {
	v.runs = append(v.runs, [2]uint32{at.offset / holeBlock, (at.offset + at.length + holeBlock - 1) / holeBlock})
}

// join sorts the runs, joins those that touch, and counts them.
func (v *survivors) join() {
	slices.SortFunc(v.runs, func(a, b [2]uint32) int { return cmp.Compare(a[0], b[0]) })
	joined := v.runs[:0]
	for _, run := range v.runs {
		if last := len(joined) - 1; last >= 0 && run[0] <= joined[last][1] {
			joined[last][1] = max(joined[last][1], run[1])
		} else {
			joined = append(joined, run)
		}
	}
	v.runs = joined
	for _, run := range joined {
		v.bytes += int64(run[1]-run[0]) * holeBlock
	}
}

// sweep frees what nothing points to: neither the log, nor the present state, nor a View, nor the state that a crash
// would bring back. It leaves up to spare bytes of garbage more than it must. One runs at a time, and none after ctx has ended one.
//
// A place passes only from the log to the state, and an entry is cut only once it has been applied. So a
// look at the log and then at the state misses none, and what both lack is never pointed to again.
func (s *stateStore) sweep(ctx context.Context, log *logStore, spare int64) {
	found := map[uint64]*survivors{}
	for file, disk := range s.bulk.adopted() {
		found[file] = &survivors{file: file, disk: disk}
	}
	if len(found) == 0 {
		return
	}
	note := func(at place) {
		if v := found[at.file]; v != nil {
			v.add(at)
		}
	}
	log.visitPlaces(note)
	if !s.outlast(ctx) { // a run of commands may be applying an entry that a snapshot has replaced
		return
	}
	if !fault.Planted("sweep-live-bulk") {
		s.visitAllPlaces(note)
	}
	due, live := choose(slices.Collect(maps.Values(found)), spare)
	if len(due) > 0 {
		if !s.outlast(ctx) {
			return
		}
		check(s.db.Flush())
	}
	for _, v := range due {
		s.bulk.free(v)
	}
	s.bulk.mu.Lock()
	defer s.bulk.mu.Unlock()
	s.bulk.room = max(scaled(spareBulk), live/4)
}

// choose returns the files that are worth freeing, and the bytes that live in all.
func choose(files []*survivors, spare int64) (due []*survivors, live int64) {
	var disk int64
	for _, v := range files {
		v.join()
		live, disk = live+v.bytes, disk+v.disk
	}
	fullness := func(v *survivors) float64 { return float64(v.bytes) / float64(v.disk+1) }
	slices.SortFunc(files, func(a, b *survivors) int { return cmp.Compare(fullness(a), fullness(b)) })
	for _, v := range files {
		if v.bytes > 0 && disk <= maxBloat*live+spare {
			break
		}
		due, disk = append(due, v), disk-(v.disk-v.bytes)
	}
	return due, live
}

// free removes a file, or makes holes between its survivors.
func (b *bulk) free(v *survivors) {
	path := journalPath(b.fs, b.dir, v.file)
	if v.bytes == 0 {
		check(b.fs.Remove(path))
	} else {
		file := must(b.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		from, size := int64(0), must(file.Stat()).Size()
		for _, run := range v.runs {
			makeHole(file, from, int64(run[0])*holeBlock)
			from = int64(run[1]) * holeBlock
		}
		makeHole(file, from, size)
		check(file.Close())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.files[v.file] = v.bytes
	if v.bytes == 0 {
		delete(b.files, v.file)
	}
}

// makeHole does nothing on a file system that has no holes, or no room to note one. The file then takes its room until it goes.
func makeHole(file vfs.File, from, to int64) {
	switch {
	case from >= to:
	case file.Fd() == vfs.InvalidFd: // a disk in memory, on which tests must see the bytes go
		_, err := file.WriteAt(make([]byte, to-from), from)
		check(errors.Join(err, file.Sync()))
	default:
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, from, to-from)
	}
}

func (h *Host) sweepBulk() {
	for h.ctx.Err() == nil {
		select {
		case <-h.ctx.Done():
			return
		case <-h.state.bulk.grown:
		case <-time.After(sweepEvery):
		}
		spare := scaled(spareBulk)
		if h.cramped.Load() {
			spare = 0
		}
		h.state.sweep(h.ctx, h.log, spare)
	}
}
