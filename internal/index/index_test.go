package index_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

// The tests keep a file's contents in its ETag, and use "" for a deletion.
type files = map[string]string

func putAll(txn index.Txn, writes files) {
	for key, value := range writes {
		if value == "" {
			txn.Put(index.Files, key, nil)
		} else {
			txn.Put(index.Files, key, &index.Entry{ETag: value, Size: int64(len(value))})
		}
	}
}

func write(ctx context.Context, x *index.Index, view *branch.View, writes files) error {
	return x.Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
		putAll(txn, writes)
		return nil
	})
}

func list(r index.Reader) files {
	found := files{}
	for record := range r.Scan(index.Files, "", "") {
		found[record.Key] = record.Entry.ETag
	}
	return found
}

func read(ctx context.Context, x *index.Index, view *branch.View) (found files, err error) {
	err = x.Read(ctx, view, func(r index.Reader) error {
		found = list(r)
		return nil
	})
	return found, err
}

func requireShows(t *testing.T, x *index.Index, view *branch.View, want files) {
	t.Helper()
	found, err := read(t.Context(), x, view)
	require.NoError(t, err)
	require.Equal(t, want, found)
}

func TestForkWriteMergeDiscard(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 4, index.Config{}), t.Context()
	require.NoError(t, write(ctx, c.Index(0), c.Main, files{"a": "1", "b": "1"}))
	child := c.Fork(c.Main)
	require.NoError(t, write(ctx, c.Index(1), child, files{"a": "2", "b": "", "c": "2"}))
	grandchild := c.Fork(child)
	require.NoError(t, write(ctx, c.Index(2), child, files{"c": "3"}))
	require.NoError(t, c.Index(3).Stage(ctx, c.Main, 1, func(txn index.Txn) error {
		putAll(txn, files{"a": "2"})
		return nil
	}, nil))
	requireShows(t, c.Index(0), c.Main, files{"a": "1", "b": "1"})
	_, err := c.Index(1).CloseMerge(ctx, c.Main, 1)
	require.NoError(t, err)
	_, unrevealed := c.Index(2).Reveal(ctx, c.Main, 1)
	require.NoError(t, unrevealed)
	require.NoError(t, c.Index(3).Fence(ctx, child.Shard, []branch.ID{child.Branch}))
	for node := range 4 {
		requireShows(t, c.Index(node), c.Main, files{"a": "2", "b": "1"})
		requireShows(t, c.Index(node), grandchild, files{"a": "2", "c": "2"})
		_, err := read(ctx, c.Index(node), child)
		require.ErrorIs(t, err, branch.ErrDiscarded)
	}
}

func TestRepeatedRequestIsAppliedOnce(t *testing.T) {
	t.Parallel()
	c := indextest.Start(t, 3, index.Config{})
	for _, view := range []*branch.View{c.Fork(c.Main), c.Main} {
		create := func(node int) error {
			return c.Index(node).Update(t.Context(), view, index.WriteOptions{ID: [16]byte{1}}, func(txn index.Txn) error {
				if txn.Get(index.Files, "k").Entry != nil {
					return branch.ErrExists
				}
				putAll(txn, files{"k": "1"})
				return nil
			})
		}
		require.NoError(t, create(0))
		for node := range 3 {
			require.ErrorIs(t, create(node), index.ErrApplied)
		}
	}
}

func TestUploadsAreNotInherited(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 1, index.Config{}), t.Context()
	view := c.Main
	for depth := range 3 {
		require.NoError(t, c.Index(0).Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
			require.Empty(t, slices.Collect(txn.Scan(index.Uploads, "", "")))
			require.Nil(t, txn.Get(index.Uploads, "0").Entry)
			txn.Put(index.Uploads, fmt.Sprint(depth), &index.Entry{})
			return nil
		}))
		view = c.Fork(view)
	}
}

// A view too large for one reply arrives in pages, here while it is being written.
// It runs alone, as does any test of large commands: under the race detector they stall the whole process.
func TestLargeViewLoadsWhole(t *testing.T) {
	c, ctx := indextest.Start(t, 3, index.Config{}), t.Context()
	view, want := c.Fork(c.Main), files{}
	for i := range 10 {
		want[fmt.Sprint("m", i)] = strings.Repeat("x", 1<<20)
	}
	require.NoError(t, write(ctx, c.Index(0), view, want))
	var writer sync.WaitGroup
	writer.Go(func() {
		for n := range 100 {
			assert.NoError(t, write(ctx, c.Index(0), view, files{"a": fmt.Sprint(n), "z": fmt.Sprint(n)}))
		}
	})
	for _, node := range []int{1, 2} {
		found, err := read(ctx, c.Index(node), view)
		require.NoError(t, err)
		require.Equal(t, found["a"], found["z"])
		delete(found, "a")
		delete(found, "z")
		require.True(t, maps.Equal(want, found))
	}
	writer.Wait()
}

func TestLimits(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 1, index.Config{WriteLimit: 1000}), t.Context()
	x, view := c.Index(0), c.Fork(c.Main)
	require.ErrorIs(t, write(ctx, x, view, files{"k": strings.Repeat("x", 1000)}), branch.ErrLimit)
	require.ErrorIs(t, write(ctx, x, c.Main, files{"k": strings.Repeat("x", index.MaxBytes)}), branch.ErrLimit)
	require.ErrorIs(t, x.Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
		txn.Put(index.Files, "k", &index.Entry{Extents: []blob.Extent{{Blob: blob.NewID(view.Branch+1, 1), Length: 1}}})
		return nil
	}), branch.ErrInvalid, "another branch's upload")
	snapshot := *view
	snapshot.ReadOnly = true
	require.ErrorIs(t, write(ctx, x, &snapshot, files{"k": "1"}), branch.ErrReadOnly)
	requireShows(t, x, view, files{})
}

func TestUncommittedUploadGoesOnceItCannotBeCommitted(t *testing.T) {
	t.Parallel()
	for name, life := range map[string]time.Duration{"expired": 100 * time.Millisecond, "discarded": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ctx, driver := indextest.Start(t, 1, index.Config{UploadLife: life}), t.Context(), new(blobs)
			x, view, store := c.Index(0), c.Fork(c.Main), blob.NewStore(driver)
			// The blob is old enough to be listed at once.
			id := blob.FirstID(time.Now().Add(-time.Minute)) + blob.NewID(view.Branch, 1)[12:]
			require.NoError(t, driver.Put(ctx, id, nil))
			collected := func() bool {
				require.NoError(t, x.CollectBlobs(ctx, map[index.Space]*blob.Store{index.Files: store}))
				return len(driver.ids()) == 0
			}
			require.False(t, collected())
			if name == "discarded" {
				pruneAll(t, x)
				require.False(t, collected())
				require.NoError(t, x.Fence(ctx, view.Shard, []branch.ID{view.Branch}))
			}
			c.Await("the upload to go", func() bool {
				pruneAll(t, x)
				return collected()
			})
			require.ErrorContains(t, x.Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
				txn.Put(index.Files, "k", &index.Entry{Extents: []blob.Extent{{Blob: id, Length: 1}}})
				return nil
			}), name)
		})
	}
}

func TestDeletedBlobsThatComeBackGoAgain(t *testing.T) {
	t.Parallel()
	c, ctx, driver := indextest.Start(t, 1, index.Config{UploadLife: 100 * time.Millisecond}), t.Context(), new(blobs)
	x, stores := c.Index(0), map[index.Space]*blob.Store{index.Files: blob.NewStore(driver)}
	for range 3 {
		for age := range 5000 { // more than one batch
			id := blob.FirstID(time.Now().Add(-time.Hour-time.Duration(age)*time.Millisecond)) + blob.NewID(branch.Main, 1)[12:]
			require.NoError(t, driver.Put(ctx, id, nil))
		}
		c.Await("the blobs to go", func() bool {
			pruneAll(t, x)
			require.NoError(t, x.CollectBlobs(ctx, stores))
			return len(driver.ids()) == 0
		})
	}
}

func TestUploadDatedInTheFutureGoesWithItsBranch(t *testing.T) {
	t.Parallel()
	c, ctx, driver := indextest.Start(t, 1, index.Config{UploadLife: 100 * time.Millisecond}), t.Context(), new(blobs)
	x, view, stores := c.Index(0), c.Fork(c.Main), map[index.Space]*blob.Store{index.Files: blob.NewStore(driver)}
	require.NoError(t, driver.Put(ctx, blob.FirstID(time.Now().Add(2*time.Hour))+blob.NewID(view.Branch, 1)[12:], nil))
	collected := func() bool {
		require.NoError(t, x.CollectBlobs(ctx, stores))
		return len(driver.ids()) == 0
	}
	require.False(t, collected())
	require.NoError(t, x.Fence(ctx, view.Shard, []branch.ID{view.Branch}))
	c.Await("the upload to go", collected)
}

func TestListingsSkipWhatMainAddedLaterAndMissNothing(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 1, index.Config{}), t.Context()
	x, shown := c.Index(0), map[*branch.View]files{}
	inMain := files{}
	for round := range 4 {
		writes := files{fmt.Sprintf("%d/150!", 3-round): "between"}
		for i := range 600 {
			writes[fmt.Sprintf("%d/%03d", round, i)] = "new"
			writes[fmt.Sprintf("%d/%03d", round-2, i)] = ""
		}
		require.NoError(t, write(ctx, x, c.Main, writes))
		maps.Copy(inMain, writes)
		maps.DeleteFunc(inMain, func(_, value string) bool { return value == "" })
		fork := c.Fork(c.Main)
		require.NoError(t, write(ctx, x, fork, files{"3/300!": "own"}))
		shown[c.Main], shown[fork] = inMain, maps.Clone(inMain)
		shown[fork]["3/300!"] = "own"
		for view, want := range shown {
			for _, span := range [][2]string{{"1/100", "2/400"}, {"", "~"}, {"2/200", "2/300"}, {"0/500", "3/301"}, {"", "~"}} {
				within := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(key string) bool { return key < span[0] || key >= span[1] })
				var got []string
				require.NoError(t, x.Read(ctx, view, func(r index.Reader) error {
					for record := range r.Scan(index.Files, span[0], span[1]) {
						got = append(got, record.Key)
					}
					return nil
				}))
				require.Equal(t, strings.Join(within, " "), strings.Join(got, " "))
			}
		}
	}
}

// The leader answers for a fork from its memory of the last write, which all of these must end.
func TestTheLeaderForgetsAHeadThatHasMoved(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 3, index.Config{}), t.Context()
	view, reader, other := c.Fork(c.Main), c.Index(0), c.Index(1)
	require.NoError(t, write(ctx, reader, view, files{"a": "1"}))
	require.NoError(t, write(ctx, other, view, files{"a": "2"}))
	requireShows(t, reader, view, files{"a": "2"})

	require.NoError(t, other.Stage(ctx, view, 1, func(txn index.Txn) error {
		putAll(txn, files{"a": "merged"})
		return nil
	}, nil))
	_, err := other.CloseMerge(ctx, view, 1)
	require.NoError(t, err)
	require.NoError(t, write(ctx, reader, view, files{"b": "1"}))
	brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	_, err = read(brief, reader, view)
	require.ErrorIs(t, err, branch.ErrUnavailable, "the merge holds a")
	_, unrevealed := other.Reveal(ctx, view, 1)
	require.NoError(t, unrevealed)
	requireShows(t, reader, view, files{"a": "merged", "b": "1"})

	require.NoError(t, write(ctx, reader, view, files{"b": "2"}))
	require.NoError(t, other.Fence(ctx, view.Shard, []branch.ID{view.Branch}))
	_, err = read(ctx, reader, view)
	require.ErrorIs(t, err, branch.ErrDiscarded)
}

func TestWritesOfManyForksThatShareABeatAllLast(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 3, index.Config{Shards: 4}), t.Context()
	cut := c.Cut(c.Main)
	var views []*branch.View
	var writers sync.WaitGroup
	for i := range 48 {
		view := c.ForkAt(c.Main, cut)
		views = append(views, view)
		writers.Go(func() {
			for n := range 6 {
				time.Sleep(80 * time.Millisecond) // newcomers are not held
				assert.NoError(t, write(ctx, c.Index(i%3), view, files{"k": fmt.Sprint(view.Branch, n)}))
			}
		})
	}
	writers.Wait()
	c.Partition(0)
	for _, view := range views {
		requireShows(t, c.Index(1), view, files{"k": fmt.Sprint(view.Branch, 5)})
	}
}
