package index_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

var seeds = flag.Int("seeds", 6, "how many seeds the test against the model runs")

// blobs is a blob.Driver in memory.
type blobs struct{ sync.Map }

func (b *blobs) Put(_ context.Context, id blob.ID, stored []byte) error {
	b.Store(id, stored)
	return nil
}

func (b *blobs) Get(_ context.Context, id blob.ID, off, n int64) ([]byte, error) {
	stored, ok := b.Load(id)
	if !ok {
		return nil, blob.ErrMissing
	}
	return slices.Clone(stored.([]byte)[off : off+n]), nil
}

func (b *blobs) Delete(_ context.Context, ids []blob.ID) error {
	for _, id := range ids {
		b.Map.Delete(id)
	}
	return nil
}

func (b *blobs) List(_ context.Context, from, to blob.ID) iter.Seq2[blob.ID, error] {
	return func(yield func(blob.ID, error) bool) {
		for _, id := range b.ids() {
			if from <= id && id < to && !yield(id, nil) {
				return
			}
		}
	}
}

func (*blobs) Close() error { return nil }

func (b *blobs) ids() (ids []blob.ID) {
	for id := range b.Range {
		ids = append(ids, id.(blob.ID))
	}
	slices.Sort(ids)
	return ids
}

// modelBranch holds a full copy of what a branch shows.
type modelBranch struct {
	view      *branch.View
	files     files
	discarded bool
	dropped   bool
}

// world does the same to a cluster and to copies of maps, and plays the manifest's part in reclaim.
type world struct {
	*testing.T
	*rand.Rand
	cluster  *indextest.Cluster
	driver   *blobs
	store    *blob.Store
	branches []*modelBranch
	written  int
	merges   branch.MergeID
	stale    *branch.Retention
}

const modelNodes = 4

func TestAgainstModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			// Odd seeds have no room to cache any view but the last. Shards hold no contents, a few, or all.
			c := indextest.Start(t, modelNodes, index.Config{CacheBytes: int64(seed % 2), YoungBytes: []int64{0, 60, 1 << 20}[seed%3]})
			w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), cluster: c, driver: new(blobs)}
			w.store, w.branches = blob.NewStore(w.driver), []*modelBranch{{view: c.Main, files: files{}}}
			w.store.SetCacheBytes(0)
			for node := range modelNodes {
				c.Index(node).HoldYoung(index.Files, w.store)
			}
			steps := []func(){w.write, w.write, w.write, w.rename, w.fork, w.fork, w.merge, w.discard, w.reclaim}
			for range 300 {
				steps[w.IntN(len(steps))]()
				w.check(w.branches[w.IntN(len(w.branches))])
			}
			w.finish()
		})
	}
}

func (w *world) index() *index.Index { return w.cluster.Index(w.IntN(modelNodes)) }

func (w *world) key() string { return fmt.Sprint("k", w.IntN(12)) }

// live prefers young branches, which makes for deep trees.
func (w *world) live() *modelBranch {
	for _, b := range slices.Backward(w.branches) {
		if !b.discarded && w.IntN(3) == 0 {
			return b
		}
	}
	return w.branches[0]
}

func (w *world) write() {
	b, entries := w.live(), map[string]*index.Entry{}
	for range 1 + w.IntN(3) {
		entries[w.key()] = nil
	}
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		delete(b.files, key)
		if w.IntN(4) > 0 {
			w.written++
			b.files[key] = fmt.Sprint("v", w.written)
			extents, err := w.store.Carry(w.Context(), b.view.Branch, strings.NewReader(b.files[key]))
			require.NoError(w, err)
			defer w.store.Release(extents)
			entries[key] = &index.Entry{Extents: extents, Size: blob.Size(extents)}
		}
	}
	require.NoError(w, w.index().Update(w.Context(), b.view, index.WriteOptions{}, func(txn index.Txn) error {
		for key, entry := range entries {
			txn.Put(index.Files, key, entry)
		}
		return nil
	}))
}

// rename shares a blob with whichever ancestor wrote it.
func (w *world) rename() {
	b, from, to := w.live(), w.key(), w.key()
	err := w.index().Update(w.Context(), b.view, index.WriteOptions{}, func(txn index.Txn) error {
		entry := txn.Get(index.Files, from).Entry
		if entry == nil {
			return branch.ErrNotFound
		}
		txn.Put(index.Files, from, nil)
		txn.Put(index.Files, to, entry)
		return nil
	})
	value, exists := b.files[from]
	if !exists {
		require.ErrorIs(w, err, branch.ErrNotFound)
		return
	}
	require.NoError(w, err)
	delete(b.files, from)
	b.files[to] = value
}

func (w *world) fork() {
	parent := w.live()
	w.branches = append(w.branches, &modelBranch{view: w.cluster.Fork(parent.view), files: maps.Clone(parent.files)})
}

// merge copies what one branch wrote into another, or stages that and aborts.
func (w *world) merge() {
	source, target, ctx := w.live(), w.live(), w.Context()
	if source == target || source.view.Branch == branch.Main {
		return
	}
	records, err := w.index().Written(ctx, source.view, w.cluster.Cut(source.view), index.Files)
	require.NoError(w, err)
	w.merges++
	require.NoError(w, w.index().Stage(ctx, target.view, w.merges, func(txn index.Txn) error {
		for _, record := range records {
			txn.Land(index.Files, record.Key, record.Entry, record.Stamp)
		}
		return nil
	}, nil))
	w.check(target)
	w.reclaim()
	_, err = w.index().CloseMerge(ctx, target.view, w.merges)
	require.NoError(w, err)
	if w.IntN(3) == 0 {
		require.NoError(w, w.index().Unstage(ctx, target.view, w.merges))
		return
	}
	_, unrevealed := w.index().Reveal(ctx, target.view, w.merges)
	require.NoError(w, unrevealed)
	for _, record := range records {
		delete(target.files, record.Key)
		if source.files[record.Key] != "" {
			target.files[record.Key] = source.files[record.Key]
		}
	}
}

func (w *world) discard() {
	if b := w.branches[w.IntN(len(w.branches))]; b.view.Branch != branch.Main {
		w.fence(b)
	}
}

func (w *world) fence(b *modelBranch) {
	b.discarded = true
	require.NoError(w, w.index().Fence(w.Context(), b.view.Shard, []branch.ID{b.view.Branch}))
}

func (w *world) reclaim() {
	ctx := w.Context()
	versions, err := w.index().Versions(ctx)
	require.NoError(w, err)
	retention := &branch.Retention{Horizon: branch.Horizon{Index: versions}, Cuts: map[branch.ID][]*branch.Cut{}, Retired: map[branch.ID]bool{}}
	for _, b := range slices.Backward(w.branches[1:]) {
		switch id := b.view.Branch; {
		case b.dropped:
		case b.discarded && len(retention.Cuts[id]) == 0:
			b.dropped = true
			require.NoError(w, w.index().Drop(ctx, b.view.Shard, []branch.ID{id}))
		default:
			retention.Retired[id] = b.discarded
			retention.Cuts[b.view.Cut.Branch] = append(retention.Cuts[b.view.Cut.Branch], b.view.Cut)
		}
	}
	require.NoError(w, w.index().Prune(ctx, retention))
	if w.stale != nil { // a reclaimer that was paused
		require.NoError(w, w.index().Prune(ctx, w.stale))
	}
	if w.IntN(4) == 0 {
		w.stale = retention
	}
	require.NoError(w, w.index().CollectBlobs(ctx, map[index.Space]*blob.Store{index.Files: w.store}))
}

func (w *world) check(b *modelBranch) {
	from, to := w.key(), w.key()
	var all, some []index.Record
	var one index.Record
	err := w.index().Read(w.Context(), b.view, func(r index.Reader) error {
		all, some = slices.Collect(r.Scan(index.Files, "", "")), slices.Collect(r.Scan(index.Files, from, to))
		one = r.Get(index.Files, from)
		return nil
	})
	if b.discarded {
		require.ErrorIs(w, err, branch.ErrDiscarded)
		return
	}
	require.NoError(w, err)
	var want, found []string
	for _, key := range slices.Sorted(maps.Keys(b.files)) {
		want = append(want, key+"="+b.files[key])
	}
	for _, record := range all {
		found = append(found, record.Key+"="+w.contents(record))
	}
	require.Equal(w, want, found, "branch %d", b.view.Branch)
	require.Equal(w, b.files[from], w.contents(one))
	require.ElementsMatch(w, slices.DeleteFunc(all, func(r index.Record) bool { return r.Key < from || r.Key >= to }), some)
}

func (w *world) contents(record index.Record) string {
	var contents bytes.Buffer
	if record.Entry != nil {
		require.NoError(w, w.store.Read(w.Context(), &contents, record.Entry.Extents, 0, record.Entry.Size))
	}
	return contents.String()
}

// finish checks that with only main left, nothing else is stored.
func (w *world) finish() {
	for _, b := range w.branches {
		w.check(b)
	}
	for _, b := range w.branches[1:] {
		w.fence(b)
	}
	w.reclaim()
	main := w.branches[0]
	w.check(main)
	usage, err := w.index().Usage(w.Context())
	require.NoError(w, err)
	require.Zero(w, usage[index.Files])
	kept, err := w.index().YoungBytes(w.Context())
	require.NoError(w, err)
	for _, id := range w.driver.ids() {
		kept += id.Size()
	}
	require.Len(w, strings.Join(slices.Compact(slices.Sorted(maps.Values(main.files))), ""), int(kept))
}
