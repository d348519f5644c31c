package attach

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

const (
	cursorKey = string(state) + "cursor" // Target: the path through which all is listed; Size: how many
	doneKey   = string(state) + "done"

	batchItems = 4096
	// batchBytes bounds a batch of long paths, or of large files with many extents.
	batchBytes = index.MaxBytes / 4
	// batchesAhead keeps the walk, the log and the shard busy at once.
	batchesAhead = 3
	// storeCalls is the number of calls that one job has in flight to a store.
	storeCalls = 32
)

var errListed = errors.New("another node has finished the listing")

// listing is how far the first walk of a store has got.
type listing struct {
	after string
	count int64
	done  bool
}

func (m *mirror) listing(ctx context.Context) (l listing, err error) {
	err = m.index.Read(ctx, mainView, func(r index.Reader) error {
		if cursor := r.Get(m.space.Ledger(), cursorKey).Entry; cursor != nil {
			l.after, l.count = cursor.Target, cursor.Size
		}
		l.done = r.Get(m.space.Ledger(), doneKey).Entry != nil
		return nil
	})
	l.done = l.done && err == nil
	return l, err
}

// adoptAll lists the store as main's first versions, from where an earlier call stopped.
func (m *mirror) adoptAll(ctx context.Context) error {
	if err := m.acquire(ctx, true); err != nil || m.attached.Load() {
		return err
	}
	from, err := m.listing(ctx)
	if err == nil && from.done {
		err = m.adoptRoot(ctx)
		m.attached.Store(err == nil)
	}
	if err != nil || from.done {
		return err
	}
	if err := m.present(ctx); err != nil {
		return err
	}
	if err = m.adoptRoot(ctx); err == nil {
		err = m.list(ctx, from)
	}
	switch {
	case errors.Is(err, errListed):
		return nil
	case errors.Is(err, fs.ErrPermission), errors.Is(err, branch.ErrLimit):
		return refusal{fmt.Errorf("%w; let Tine read it or move it out of the store, and start again, or give up with 'tine abandon'", m.wrap(err))}
	}
	return err
}

func (m *mirror) list(ctx context.Context, reached listing) error {
	type flight struct {
		errgroup.Group
		through listing
	}
	var (
		flying []*flight
		batch  []blob.Item
		size   int
		next   = reached
	)
	defer func() {
		for _, f := range flying {
			_ = f.Wait() // an earlier failure is being returned
		}
	}()
	// A batch carries the cursor of an earlier one that is known to be committed.
	send := func(ahead int) error {
		f, items, cursor := &flight{through: next}, batch, reached
		f.Go(func() error { return m.adoptBatch(ctx, items, cursor) })
		for flying, batch, size = append(flying, f), nil, 0; len(flying) > ahead; flying = flying[1:] {
			if err := flying[0].Wait(); err != nil {
				return err
			}
			reached = flying[0].through
			fault.Point("attach.listed")
		}
		return nil
	}
	for item, err := range m.plain.Walk(ctx, reached.after) {
		if err != nil {
			return fmt.Errorf("listing the %s: %w", m.store(), err)
		}
		if !blob.Storable(item.Mode) {
			continue
		}
		batch, next.after, next.count = append(batch, item), item.Path, next.count+1
		size += footprint(&item)
		if len(batch) == batchItems || size > batchBytes {
			if err := send(batchesAhead); err != nil {
				return err
			}
		}
	}
	if err := send(0); err != nil {
		return err
	}
	if err := m.present(ctx); err != nil {
		return err
	}
	return m.finish(ctx, reached)
}

// footprint estimates the bytes of an item's two records.
func footprint(item *blob.Item) int {
	attributes := 0
	for name, value := range item.Meta {
		attributes += len(name) + len(value) + 8
	}
	names := 1 // all are written again, and each lists the others
	if !item.Mode.IsDir() {
		names = int(min(max(item.Links, 1), tree.MaxLinks))
	}
	return names * ((2*int(2+item.Size/blob.MaxSize)+names-1)*(len(item.Path)+256) + len(item.Target) + attributes)
}

// whileListing commits only before the store is attached, however long its node was paused.
func (m *mirror) whileListing(ctx context.Context, cursor listing, fn func(index.Txn)) error {
	return m.update(ctx, func(txn index.Txn) error {
		if txn.Get(m.space.Ledger(), doneKey).Entry != nil {
			return errListed
		}
		if cursor.count > 0 { // or one of the first batches, if it were slow, would undo all the others' progress
			txn.Put(m.space.Ledger(), cursorKey, &index.Entry{Target: cursor.after, Size: cursor.count})
		}
		fn(txn)
		return nil
	})
}

func (m *mirror) adoptBatch(ctx context.Context, items []blob.Item, cursor listing) error {
	size := len(items)
	if m.space == index.Objects {
		var err error
		if items, err = m.withHeaders(ctx, items); err != nil {
			return err
		}
		size = pageSize // headers can be large
	}
	digests, err := m.digestEach(ctx, m.urgent(items))
	if err != nil {
		return err
	}
	for items := range slices.Chunk(items, max(size, 1)) {
		err := m.whileListing(ctx, cursor, func(txn index.Txn) {
			m.writing.Lock() // a shard takes blob ids fastest when each batch's follow the last's
			defer m.writing.Unlock()
			for i := range items {
				entry, record := m.adopted(&items[i], blob.Adopt(items[i]), digests[items[i].Path])
				m.join(txn, &items[i], entry, record)
				txn.Put(m.space, m.mainKey(items[i].Path), entry)
				txn.Put(m.space.Ledger(), m.key(placed, items[i].Path), record)
			}
		})
		if errors.Is(err, branch.ErrLimit) {
			largest := slices.MaxFunc(items, func(a, b blob.Item) int { return footprint(&a) - footprint(&b) })
			return fmt.Errorf("%q is too large to index: %w", largest.Path, err)
		} else if err != nil {
			return err
		}
	}
	names := make([]string, len(items))
	for i := range items {
		names[i] = items[i].Path
	}
	return m.readIndexes(ctx, names)
}

// withHeaders asks for what a listing of objects leaves out, and drops those that have gone.
// It goes on for as long as the bucket answers for some, so throttling slows it and does not undo it.
func (m *mirror) withHeaders(ctx context.Context, items []blob.Item) ([]blob.Item, error) {
	found, answered := make([]*blob.Item, len(items)), make([]bool, len(items))
	for {
		var group errgroup.Group
		var progress, failures atomic.Int64
		group.SetLimit(storeCalls)
		for i := range items {
			if answered[i] || failures.Load() >= storeCalls {
				continue
			}
			group.Go(func() (err error) {
				if found[i], err = m.look(ctx, items[i].Path); err != nil {
					failures.Add(1)
					return fmt.Errorf("%q: %w", items[i].Path, err)
				}
				answered[i] = true
				progress.Add(1)
				return nil
			})
		}
		if err := group.Wait(); err == nil {
			break
		} else if progress.Load() == 0 {
			return nil, err
		}
	}
	items = items[:0]
	for _, item := range found {
		if item != nil {
			items = append(items, *item)
		}
	}
	return items, nil
}

// finish starts write-back at a version that was read before the store was found
// to be unattached, and so precedes every write through Tine.
func (m *mirror) finish(ctx context.Context, cursor listing) error {
	versions, err := m.index.Versions(ctx)
	if err != nil {
		return err
	}
	if err := m.whileListing(ctx, cursor, func(index.Txn) {}); err != nil {
		return err
	}
	if err := m.index.Follow(ctx, m.space, versions[branch.MainShard]); err != nil {
		return err
	}
	return m.whileListing(ctx, cursor, func(txn index.Txn) { txn.Put(m.space.Ledger(), doneKey, &index.Entry{}) })
}
