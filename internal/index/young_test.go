package index_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

// counting is a directory of blobs that counts the calls which change it.
type counting struct {
	blob.Driver
	puts, deletes atomic.Int64
	aroundPut     func(put func() error) error
}

func (c *counting) Put(ctx context.Context, id blob.ID, stored []byte) error {
	c.puts.Add(1)
	put := func() error { return c.Driver.Put(ctx, id, stored) }
	if c.aroundPut != nil {
		return c.aroundPut(put)
	}
	return put()
}

func (c *counting) Delete(ctx context.Context, ids []blob.ID) error {
	c.deletes.Add(int64(len(ids)))
	return c.Driver.Delete(ctx, ids)
}

// holding is a cluster whose shards hold young blobs. Its stores cache nothing.
type holding struct {
	*indextest.Cluster
	t      *testing.T
	driver *counting
	stores map[*index.Index]*blob.Store
}

func startHolding(t *testing.T, nodes int, config index.Config) *holding {
	t.Parallel()
	driver, err := blob.OpenDir(t.TempDir())
	require.NoError(t, err)
	h := &holding{indextest.Start(t, nodes, config), t, &counting{Driver: driver}, map[*index.Index]*blob.Store{}}
	h.Settle()
	for node := range nodes {
		h.store(node)
	}
	return h
}

func (h *holding) store(node int) *blob.Store {
	x := h.Index(node)
	if h.stores[x] == nil {
		h.stores[x] = blob.NewStore(h.driver)
		h.stores[x].SetCacheBytes(0)
		x.HoldYoung(index.Objects, h.stores[x])
	}
	return h.stores[x]
}

const youngSize = 10_000

func (h *holding) put(view *branch.View, key string, seed byte) []blob.Extent {
	extents, err := h.store(0).Carry(h.t.Context(), view.Branch, bytes.NewReader(blobtest.Contents(seed, youngSize)))
	require.NoError(h.t, err)
	defer h.store(0).Release(extents)
	require.NoError(h.t, h.set(view, key, &index.Entry{Extents: extents}))
	return extents
}

func (h *holding) set(view *branch.View, key string, entry *index.Entry) error {
	return h.Index(0).Update(h.t.Context(), view, index.WriteOptions{}, func(txn index.Txn) error {
		txn.Put(index.Objects, key, entry)
		return nil
	})
}

func (h *holding) read(node int, extents []blob.Extent) ([]byte, error) {
	var got bytes.Buffer
	err := h.store(node).Read(h.t.Context(), &got, extents, 0, youngSize)
	return got.Bytes(), err
}

func (h *holding) requireContents(extents []blob.Extent, seed byte) {
	h.t.Helper()
	for node := range h.Hosts() {
		got, err := h.read(node, extents)
		require.NoError(h.t, err)
		require.True(h.t, bytes.Equal(blobtest.Contents(seed, youngSize), got))
	}
}

func (h *holding) discard(view *branch.View) {
	x, ctx, ids := h.Index(0), h.t.Context(), []branch.ID{view.Branch}
	require.NoError(h.t, errors.Join(x.Fence(ctx, view.Shard, ids), x.Drop(ctx, view.Shard, ids)))
	h.collect()
}

func (h *holding) collect() {
	require.NoError(h.t, h.Index(0).CollectBlobs(h.t.Context(), map[index.Space]*blob.Store{index.Objects: h.store(0)}))
}

// age moves out all that is held, if the cluster's YoungLife is a millisecond.
func (h *holding) age() error {
	time.Sleep(3 * time.Millisecond)
	return h.Index(0).MoveOutOld(h.t.Context())
}

func (h *holding) requireHeld(held, stored int) {
	h.t.Helper()
	bytes, err := h.Index(0).YoungBytes(h.t.Context())
	require.NoError(h.t, err)
	require.EqualValues(h.t, held*youngSize, bytes)
	require.Len(h.t, blobtest.List(h.t, h.driver, "", blob.EndID), stored)
}

func TestWhatDiesYoungNeverReachesTheStore(t *testing.T) {
	h := startHolding(t, 4, index.Config{YoungBytes: 1 << 20})
	view := h.Fork(h.Main)
	extents := h.put(view, "key", 1)
	h.requireContents(extents, 1)
	require.NoError(t, h.Index(0).MoveOutOld(t.Context()))
	h.requireHeld(1, 0)
	h.discard(view)
	h.requireHeld(0, 0)
	require.Zero(t, h.driver.puts.Load()+h.driver.deletes.Load())

	h.put(h.Main, "key", 2)
	h.requireHeld(0, 1)
}

func TestYoungContentsSurviveLostPowerAndEachDisk(t *testing.T) {
	h := startHolding(t, 3, index.Config{Shards: 1, YoungBytes: 1 << 20})
	extents := h.put(h.Fork(h.Main), "key", 1)
	h.Crash(0, 1, 2)
	for node := range 3 {
		h.Restart(node)
	}
	h.requireContents(extents, 1)
	for node := range 3 {
		h.Settle()
		h.Stop(node)
		h.Wipe(node)
		h.Restart(node)
	}
	h.Settle()
	h.requireContents(extents, 1)
	h.requireHeld(1, 0)
}

func TestMergedContentsOutliveTheirBranchAndMoveToTheStore(t *testing.T) {
	h, ctx := startHolding(t, 3, index.Config{YoungBytes: 1 << 20, YoungLife: time.Millisecond}), t.Context()
	view := h.Fork(h.Main)
	extents := h.put(view, "merged", 1)
	h.put(view, "left", 2)
	// Unlike a cut from Cut, this one has not settled the tail. The read must.
	versions, err := h.Index(0).Versions(ctx)
	require.NoError(t, err)
	records, err := h.Index(1).Written(ctx, view, &branch.Cut{Index: versions[view.Shard]}, index.Objects)
	require.NoError(t, err)
	h.put(view, "later", 3)
	require.NoError(t, h.Index(0).Stage(ctx, h.Main, 1, func(txn index.Txn) error {
		txn.Put(index.Objects, "merged", records[1].Entry)
		return nil
	}, nil))
	_, err = h.Index(0).Reveal(ctx, h.Main, 1)
	require.NoError(t, err)
	h.discard(view)
	h.requireHeld(1, 0)
	h.requireContents(extents, 1)
	require.NoError(t, h.age())
	h.collect()
	h.requireHeld(0, 1)
	h.requireContents(extents, 1)
}

func TestAnOldTailIsSettledSoThatItsGarbageGoesAndItsContentsMove(t *testing.T) {
	h := startHolding(t, 1, index.Config{YoungBytes: 1 << 20, YoungLife: time.Millisecond})
	view := h.Fork(h.Main)
	h.put(view, "key", 1)
	extents := h.put(view, "key", 2)
	require.NoError(t, h.age())
	h.requireHeld(0, 2)
	require.NoError(t, h.Index(0).ForgetChanges(t.Context(), view))
	h.collect()
	h.requireHeld(0, 1)
	h.requireContents(extents, 2)
}

func TestATailDoesNotKeepMuchGarbageWaiting(t *testing.T) {
	h := startHolding(t, 1, index.Config{})
	view := h.Fork(h.Main)
	extents, err := h.store(0).Write(t.Context(), view.Branch, bytes.NewReader(make([]byte, 1<<20)))
	require.NoError(t, err)
	require.NoError(t, h.set(view, "large", &index.Entry{Extents: extents}))
	require.NoError(t, h.set(view, "large", nil))
	require.NoError(t, h.Index(0).ForgetChanges(t.Context(), view))
	h.collect()
	require.EqualValues(t, 1, h.driver.deletes.Load())
}

func TestAFullShardSendsContentsToTheStore(t *testing.T) {
	h := startHolding(t, 3, index.Config{Shards: 1, YoungBytes: 2 * youngSize})
	view := h.Fork(h.Main)
	for seed := range byte(5) {
		h.requireContents(h.put(view, string('a'+seed), seed), seed)
	}
	h.requireHeld(2, 3)

	h.driver.aroundPut = func(func() error) error { return branch.ErrBusy }
	extents, err := h.store(0).Carry(t.Context(), view.Branch, bytes.NewReader([]byte("x")))
	require.NoError(t, err)
	require.ErrorIs(t, h.set(view, "throttled", &index.Entry{Extents: extents}), branch.ErrUnavailable)
	h.discard(view)
	h.requireHeld(0, 0)
	require.EqualValues(t, 3, h.driver.deletes.Load())
}

func TestAMoveThatFailsOrIsLateLosesAndLeavesNothing(t *testing.T) {
	h := startHolding(t, 1, index.Config{YoungBytes: 1 << 20, YoungLife: time.Millisecond})
	view := h.Fork(h.Main)
	extents := h.put(view, "key", 1)
	h.driver.aroundPut = func(func() error) error { return errors.New("the store is down") }
	require.Error(t, h.age())
	h.requireContents(extents, 1)
	h.driver.aroundPut = func(put func() error) error { return errors.Join(put(), errors.New("the reply is lost")) }
	require.Error(t, h.age())
	h.requireHeld(1, 1)
	h.discard(view)
	h.requireHeld(0, 0)

	view = h.Fork(h.Main)
	h.put(view, "key", 2)
	h.driver.aroundPut = func(put func() error) error {
		h.discard(view)
		return put()
	}
	require.NoError(t, h.age())
	h.collect()
	h.requireHeld(0, 0)
}

func TestAMoveStopsAtADetach(t *testing.T) {
	h := startHolding(t, 1, index.Config{YoungBytes: 1 << 30, YoungLife: time.Millisecond})
	view := h.Fork(h.Main)
	for seed := range byte(100) {
		h.put(view, string('a'+seed), seed)
	}
	detach := sync.OnceValue(func() error {
		frozen, err := h.Index(0).Freeze(t.Context())
		return errors.Join(err, h.Index(0).Detach(t.Context(), frozen))
	})
	h.driver.aroundPut = func(put func() error) error { return errors.Join(detach(), put()) }
	require.ErrorIs(t, h.age(), branch.ErrReadOnly)
	require.LessOrEqual(t, h.driver.puts.Load(), int64(32), "only those that had begun")
}

func TestACommitWithoutItsContentsIsRefused(t *testing.T) {
	h := startHolding(t, 1, index.Config{YoungBytes: 1 << 20})
	view := h.Fork(h.Main)
	extents, err := h.store(0).Carry(t.Context(), view.Branch, bytes.NewReader(blobtest.Contents(1, youngSize)))
	require.NoError(t, err)
	h.requireContents(extents, 1)
	h.store(0).Release(extents)
	require.ErrorIs(t, h.set(view, "key", &index.Entry{Extents: extents}), branch.ErrInvalid)
	_, err = h.read(0, extents)
	require.ErrorIs(t, err, blob.ErrMissing)
}

// diverted makes a write, and reports whether its contents went to the store.
func (h *holding) diverted(view *branch.View) bool {
	before := h.driver.puts.Load()
	extents, err := h.store(0).Carry(h.t.Context(), view.Branch, bytes.NewReader(make([]byte, 200<<10)))
	require.NoError(h.t, err)
	defer h.store(0).Release(extents)
	require.NoError(h.t, h.set(view, "key", &index.Entry{Extents: extents}))
	return h.driver.puts.Load() > before
}

func TestContentsGoToTheStoreWhileACopyLags(t *testing.T) {
	h := startHolding(t, 3, index.Config{Shards: 1, YoungBytes: 1 << 30})
	view := h.Fork(h.Main)
	require.False(t, h.diverted(view))
	h.Stop(2)
	h.Await("contents to go to the store", func() bool { return h.diverted(view) })
	h.Restart(2)
	h.store(2)
	h.Await("the shard to hold them again", func() bool { return !h.diverted(view) })
}

func TestContentsGoToTheStoreWhileAnyCopysDiskIsNearlyFull(t *testing.T) {
	h := startHolding(t, 3, index.Config{Shards: 1, YoungBytes: 1 << 40})
	view := h.Fork(h.Main)
	for node := range 3 {
		h.SetFreeBytes(node, 1<<30)
		h.Await("contents to go to the store", func() bool { return h.diverted(view) })
		h.SetFreeBytes(node, 8<<30)
		h.Await("the shard to hold them again", func() bool { return !h.diverted(view) })
	}
}

// putGarbled writes through the shard's leader, and then has a copy lead to which the contents came damaged. It returns the node that has them sound.
func (h *holding) putGarbled(view *branch.View) (extents []blob.Extent, sound int) {
	ctx, group, contents := h.t.Context(), index.GroupOf(view.Shard), blobtest.Contents(1, youngSize)
	sound = h.Leader(group)
	h.Garble(contents[5000:5032])
	extents, err := h.store(sound).Carry(ctx, view.Branch, bytes.NewReader(contents))
	require.NoError(h.t, err)
	require.NoError(h.t, h.Index(sound).Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
		txn.Put(index.Objects, "garbled", &index.Entry{Extents: extents})
		return nil
	}))
	h.store(sound).Release(extents)
	h.put(view, "plain", 2)
	written := h.Host(sound).Group(group).Applied()
	for _, host := range h.Hosts() {
		require.NoError(h.t, host.Group(group).WaitApplied(ctx, written))
	}
	h.Heal()
	h.Stop(sound)
	h.Leader(group)
	return extents, sound
}

func TestADamagedCopyIsNeverMovedInPlaceOfASoundOne(t *testing.T) {
	h := startHolding(t, 3, index.Config{Shards: 1, YoungBytes: 1 << 20, YoungLife: time.Millisecond})
	view := h.Fork(h.Main)
	extents, sound := h.putGarbled(view)
	other := (sound + 1) % 3
	require.ErrorContains(t, h.Index(other).MoveOutOld(t.Context()), "corrupt")
	require.Len(t, blobtest.List(t, h.driver, "", blob.EndID), 1, "the blob behind it has moved")
	_, err := h.read(other, extents)
	require.ErrorIs(t, err, blob.ErrCorrupt)

	h.Restart(sound)
	h.store(sound)
	h.Settle()
	h.requireContents(extents, 1)
	h.requireHeld(1, 1)
	require.NoError(t, h.age())
	h.requireHeld(0, 2)
	h.requireContents(extents, 1)
}

func TestContentsThatReachTheLeaderDamagedAreRefused(t *testing.T) {
	h := startHolding(t, 1, index.Config{YoungBytes: 1 << 20})
	view := h.Fork(h.Main)
	extents, err := h.store(0).Carry(t.Context(), view.Branch, bytes.NewReader(blobtest.Contents(1, youngSize)))
	require.NoError(t, err)
	h.store(0).Carried(extents[0].Blob)[100]++
	require.ErrorIs(t, h.set(view, "key", &index.Entry{Extents: extents}), branch.ErrUnavailable)
	h.requireHeld(0, 0)
}

func TestAReadDoesNotWaitForItsOwnCopyToCatchUp(t *testing.T) {
	h := startHolding(t, 3, index.Config{})
	for node := range h.Hosts() {
		require.NoError(t, h.Index(node).AskWhileBehind(t.Context()))
	}
}

func TestACutDoesNotWaitToSettleAndItsFirstReaderDoesThat(t *testing.T) {
	h := startHolding(t, 1, index.Config{YoungBytes: 1 << 20})
	x, parent := h.Index(0), h.Fork(h.Main)
	extents := h.put(parent, "key", 1)
	release, err := x.FillSettling(t.Context(), parent.Shard)
	require.NoError(t, err)
	child := h.Fork(parent)
	require.True(t, x.HasTail(parent))
	release()

	var inherited *index.Entry
	require.NoError(t, x.Read(t.Context(), child, func(r index.Reader) error {
		inherited = r.Get(index.Objects, "key").Entry
		return nil
	}))
	require.False(t, x.HasTail(parent))
	require.NoError(t, x.Stage(t.Context(), h.Main, 1, func(txn index.Txn) error {
		txn.Put(index.Objects, "merged", inherited)
		return nil
	}, nil))
	_, err = x.Reveal(t.Context(), h.Main, 1)
	require.NoError(t, err)
	h.discard(child)
	h.discard(parent)
	h.requireContents(extents, 1)
}
