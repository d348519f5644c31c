package blob

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
)

const (
	defaultCacheBytes = 64 << 20
	// SmallSize is the largest stored blob that is read and cached whole.
	SmallSize     = 4 * frameSize
	maxRetags     = 1 << 15
	maxVersions   = 1 << 12
	cacheOverhead = 160 // bytes of bookkeeping for each cached blob

	// A writer fills a buffer of leanSize, and moves on to one of MaxSize if
	// fewer than fullBuffers are in use. It never waits for one, so slow
	// clients can make others' blobs smaller but cannot hold them up.
	leanSize    = 1 << 20
	fullBuffers = 16
	putsAhead   = 3
)

// Store reads and writes contents of any length as extents over a Driver.
type Store struct {
	// OnChanged, if set before use, is told of each original that a read finds changed. It must not wait.
	OnChanged func(path string)
	// Retag, if set before use, is asked about an original whose tag has moved. If the path
	// provably still holds the same bytes it returns the new tag, and otherwise ErrChanged.
	Retag func(context.Context, Extent) (string, error)
	// Guard, if set before use, returns an error while the driver is not looking at the cluster's store.
	Guard func(context.Context) error
	// GuardDeletes is a Guard that relies on no earlier look.
	GuardDeletes func(context.Context) error
	// GuardPuts, if set before use, must let each blob be stored.
	GuardPuts func(context.Context) error
	// Change, if set before use, makes each write to the driver, unless that would go to another store.
	Change func(ctx context.Context, write func() error) error
	// Trusted, if set before use, reports whether Guard passed at its last look. Only then are blobs young.
	Trusted func() bool
	// Shards, if set before use, holds young blobs.
	Shards Shards

	driver   Driver
	cache    *otter.Cache[span, []byte] // verified
	retags   *otter.Cache[Original, string]
	versions *otter.Cache[Original, Item] // of originals that are no longer current
	carried  sync.Map                     // the stored forms of young blobs that wait for their commits, by ID
	loads    loads
	buffers  *semaphore.Weighted
	ahead    *semaphore.Weighted
}

// NewStore returns a Store with a cache of 64 MiB.
func NewStore(driver Driver) *Store {
	return &Store{
		driver: driver,
		cache: otter.Must(&otter.Options[span, []byte]{
			MaximumWeight: defaultCacheBytes,
			Executor:      func(upkeep func()) { upkeep() }, // waking a goroutine costs more
			Weigher:       func(_ span, stored []byte) uint32 { return uint32(cap(stored) + cacheOverhead) },
		}),
		retags:   otter.Must(&otter.Options[Original, string]{MaximumSize: maxRetags}),
		versions: otter.Must(&otter.Options[Original, Item]{MaximumSize: maxVersions}),
		loads:    loads{running: map[span]*load{}},
		buffers:  semaphore.NewWeighted(fullBuffers),
		ahead:    semaphore.NewWeighted(aheadBuffers),
	}
}

// SetCacheBytes changes the memory given to hot small blobs.
func (s *Store) SetCacheBytes(n int64) { s.cache.SetMaximum(uint64(n)) }

// Close closes the driver.
func (s *Store) Close() error { return s.driver.Close() }

// Most contents fit in one frame. A pool keeps buffers for each processor and
// loses them to the collector, so those of leanSize are for the rest alone.
var leanBuffers = sync.Pool{New: func() any { return new([leanSize / frameSize * storedFrame]byte) }}

// Write stores all of r, durably, for a branch, and returns its extents: none if r is empty.
// An error from r is returned as it is. Blobs left by a failed Write are
// collected like any upload that was never committed.
func (s *Store) Write(ctx context.Context, owner branch.ID, r io.Reader) ([]Extent, error) {
	return s.write(ctx, owner, r, false)
}

func (s *Store) write(ctx context.Context, owner branch.ID, r io.Reader, mayCarry bool) ([]Extent, error) {
	stored, release, err := s.nextBlob(r)
	if mayCarry && err == io.EOF && len(stored) > 0 && len(stored) <= SmallSize {
		return s.carry(ctx, owner, stored)
	}
	var extents []Extent
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(putsAhead)
	for len(stored) > 0 {
		size := contentSize(stored)
		id := NewID(owner, size)
		extents = append(extents, Extent{Blob: id, Length: size})
		if release, stored := release, stored; release != nil {
			puts.Go(func() error {
				defer release()
				return mishap.Contain(func() error { return s.put(ctx, s.driver, id, stored) })
			})
		} else if putErr := s.put(ctx, s.driver, id, stored); putErr != nil {
			err = putErr
		}
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			break
		}
		stored, release, err = s.nextBlob(r)
	}
	if putErr := puts.Wait(); putErr != nil {
		return nil, putErr
	}
	if err != io.EOF { // a wrapped EOF is a failure, not the end of r
		return nil, err
	}
	fault.Point("blob.written")
	return extents, nil
}

// nextBlob reads one blob's frames. If release is not nil, they hold one of the
// full buffers until it is called. It returns nothing with an error but io.EOF.
func (s *Store) nextBlob(r io.Reader) (stored []byte, release func(), err error) {
	first := frameBuffers.Get().(*[storedFrame]byte)
	defer frameBuffers.Put(first)
	stored, err = readFrames(first[:0], r)
	if err == nil {
		lean := leanBuffers.Get().(*[leanSize / frameSize * storedFrame]byte)
		defer leanBuffers.Put(lean)
		stored, err = readFrames(append(lean[:0], stored...), r)
	}
	if err == nil && s.buffers.TryAcquire(1) {
		release = func() { s.buffers.Release(1) }
		stored, err = readFrames(append(make([]byte, 0, storedSize(MaxSize)), stored...), r)
	} else {
		stored = bytes.Clone(stored)
	}
	if err != nil && err != io.EOF {
		if release != nil {
			release()
		}
		return nil, nil, err
	}
	return stored, release, err
}

func (s *Store) put(ctx context.Context, driver Driver, id ID, stored []byte) error {
	seal(id, stored)
	if err := s.putSealed(ctx, driver, id, stored); err != nil {
		return err
	}
	if len(stored) <= SmallSize {
		s.cache.Set(span{id: id}, stored)
	}
	return nil
}

func (s *Store) putSealed(ctx context.Context, driver Driver, id ID, stored []byte) error {
	if err := s.guardPuts(ctx); err != nil {
		return err
	}
	return s.change(ctx, func() error {
		if err := driver.Put(ctx, id, stored); err != nil {
			return fmt.Errorf("storing blob %s: %w", id, err)
		}
		return nil
	})
}

// Delete removes blobs and gives their space back. Missing ones are no error.
func (s *Store) Delete(ctx context.Context, ids []ID) error {
	for _, id := range ids {
		if err := id.Check(); err != nil {
			return err
		}
		s.cache.Invalidate(span{id: id})
	}
	ids, err := s.deleteYoung(ctx, ids)
	if err != nil || len(ids) == 0 {
		return err
	}
	if err := s.guardDeletes(ctx); err != nil {
		return err
	}
	return s.driver.Delete(ctx, ids)
}

// List yields, oldest first, the blobs with from <= Created < to, to the millisecond. It leaves out marks.
func (s *Store) List(ctx context.Context, from, to time.Time) iter.Seq2[ID, error] {
	if err := s.guard(ctx); err != nil {
		return func(yield func(ID, error) bool) { yield("", err) }
	}
	return s.driver.List(ctx, max(FirstID(from), EndOfMarks), FirstID(to))
}
