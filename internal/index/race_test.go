package index_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

// register is one key. An input is the value to write, or "" to read.
var register = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		if input != "" {
			return true, input
		}
		return state == output, state
	},
}

// history records the operations of concurrent clients on one key of a branch.
type history struct {
	start  time.Time
	mu     sync.Mutex
	ops    []porcupine.Operation
	writes atomic.Int64 // that were acknowledged
}

func (h *history) client(ctx context.Context, c *indextest.Cluster, node int, view *branch.View) {
	random := rand.New(rand.NewPCG(uint64(node), 0))
	for n := 0; ctx.Err() == nil; n++ {
		time.Sleep(time.Duration(random.IntN(4000)) * time.Microsecond)
		op := porcupine.Operation{ClientId: node, Input: "", Call: int64(time.Since(h.start))}
		var err error
		if random.IntN(8) == 0 {
			op.Input = fmt.Sprint(node, "/", n)
			err = write(ctx, c.Index(node), view, files{"k": op.Input.(string)})
		} else {
			var found files
			found, err = read(ctx, c.Index(node), view)
			op.Output = found["k"]
		}
		op.Return = int64(time.Since(h.start))
		switch {
		case op.Input == "" && err != nil:
			continue
		case err != nil:
			op.Return = math.MaxInt64
		case op.Input != "":
			h.writes.Add(1)
		}
		h.mu.Lock()
		h.ops = append(h.ops, op)
		h.mu.Unlock()
	}
}

// observed leaves out the writes of unknown outcome that nobody read. They can be
// taken never to have happened, and each would double the search.
func (h *history) observed() []porcupine.Operation {
	read := map[any]bool{}
	for _, op := range h.ops {
		read[op.Output] = true
	}
	return slices.DeleteFunc(h.ops, func(op porcupine.Operation) bool { return op.Return == math.MaxInt64 && !read[op.Input] })
}

func TestReadsAreLinearizableThroughFaults(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"main", "fork"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const nodes = 4
			c := indextest.Start(t, nodes, index.Config{Shards: 1})
			view := c.Main
			if name == "fork" {
				view = c.Fork(view)
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			h := &history{start: time.Now()}
			var clients sync.WaitGroup
			for node := range nodes {
				clients.Go(func() { h.client(ctx, c, node, view) })
			}
			progress := func() {
				enough := h.writes.Load() + 40
				c.Await("writes", func() bool { return h.writes.Load() >= enough })
				require.NoError(t, ctx.Err())
			}
			leader := func() int { return c.Leader(index.GroupOf(view.Shard)) }
			for offset := range 2 { // the leader, and then a node that only watches
				progress()
				c.Partition((leader() + offset) % nodes)
				progress()
				c.Heal()
				c.Settle()
			}
			drained := c.Host(leader())
			require.NoError(t, drained.Drain(ctx, drained.Name()))
			progress()
			c.Stop(leader())
			progress()
			stop()
			clients.Wait()
			require.True(t, porcupine.CheckOperations(register, h.observed()))
		})
	}
}

// A leader that is cut off still holds promises when it learns nothing of its successor.
func TestCutOffNodesServeNoStaleRead(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 3, index.Config{Shards: 1}), t.Context()
	view := c.Fork(c.Main)
	for offset := range 2 {
		c.Settle()
		cutOff := (c.Leader(index.GroupOf(view.Shard)) + offset) % 3
		require.NoError(t, write(ctx, c.Index(cutOff), view, files{"k": "old"}))
		requireShows(t, c.Index(cutOff), view, files{"k": "old"})
		c.Partition(cutOff)
		require.NoError(t, write(ctx, c.Index((cutOff+1)%3), view, files{"k": "new"}))
		brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		_, err := read(brief, c.Index(cutOff), view)
		cancel()
		require.ErrorIs(t, err, branch.ErrUnavailable)
		c.Heal()
		requireShows(t, c.Index(cutOff), view, files{"k": "new"})
	}
}

func TestContendedUpdatesAllCount(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 3, index.Config{}), t.Context()
	for _, view := range []*branch.View{c.Fork(c.Main), c.Main} {
		var writers sync.WaitGroup
		for i := range 9 {
			writers.Go(func() {
				for range 20 {
					assert.NoError(t, c.Index(i%3).Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
						putAll(txn, files{"n": list(txn)["n"] + "+"})
						return nil
					}))
				}
			})
		}
		writers.Wait()
		found, err := read(ctx, c.Index(0), view)
		require.NoError(t, err)
		require.Len(t, found["n"], 180)
	}
}

func TestReadRacesDiscard(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 4, index.Config{CacheBytes: 1}), t.Context()
	x := c.Index(0)
	for round := range 30 {
		value := fmt.Sprint(round)
		require.NoError(t, write(ctx, x, c.Main, files{"main": value}))
		parent := c.Fork(c.Main)
		require.NoError(t, write(ctx, x, parent, files{"parent": value}))
		child := c.Fork(parent)
		require.NoError(t, write(ctx, x, child, files{"child": value}))
		require.NoError(t, write(ctx, x, c.Main, files{"main": "later"}))

		var readers sync.WaitGroup
		for node := range 4 {
			readers.Go(func() {
				for {
					var found files
					err := c.Index(node).Read(ctx, child, func(r index.Reader) error {
						time.Sleep(time.Duration(node) * 2 * time.Millisecond) // past the fence, and before main
						found = list(r)
						return nil
					})
					if errors.Is(err, branch.ErrDiscarded) || !assert.NoError(t, err) ||
						!assert.Equal(t, files{"main": value, "parent": value, "child": value}, found) {
						return
					}
				}
			})
		}
		for _, view := range []*branch.View{child, parent} {
			require.NoError(t, x.Fence(ctx, view.Shard, []branch.ID{view.Branch}))
			require.NoError(t, x.Drop(ctx, view.Shard, []branch.ID{view.Branch}))
		}
		pruneAll(t, x)
		readers.Wait()
	}
}

// pruneAll keeps no cut.
func pruneAll(t *testing.T, x *index.Index) {
	t.Helper()
	versions, err := x.Versions(t.Context())
	require.NoError(t, err)
	require.NoError(t, x.Prune(t.Context(), &branch.Retention{Horizon: branch.Horizon{Index: versions}}))
}

// A writer counts up in the index and then outside it, as it would in rows. A cut must find the two in step.
func TestCutsAreExactUnderWrites(t *testing.T) {
	t.Parallel()
	c := indextest.Start(t, 3, index.Config{})
	ctx, stop := context.WithCancel(t.Context())
	var outside atomic.Int64
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for n := int64(1); write(ctx, c.Index(int(n%3)), c.Main, files{"n": fmt.Sprint(n)}) == nil; n++ {
			outside.Store(n)
		}
	})
	c.Await("a write", func() bool { return outside.Load() > 0 })
	c.Settle()
	x := c.Index(c.Leader(index.GroupOf(branch.MainShard)))
	for range 50 {
		var seen int64
		version, err := x.Cut(ctx, c.Main, func(context.Context, branch.Version) error {
			seen = outside.Load()
			time.Sleep(2 * time.Millisecond)
			return nil
		})
		require.NoError(t, err)
		found, err := read(ctx, x, c.ForkAt(c.Main, &branch.Cut{Branch: branch.Main, Index: version}))
		require.NoError(t, err)
		require.Contains(t, []string{fmt.Sprint(seen), fmt.Sprint(seen + 1)}, found["n"])
	}
}

func TestClosedMergeHoldsReadsOfItsKeys(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 3, index.Config{}), t.Context()
	for _, view := range []*branch.View{c.Fork(c.Main), c.Main} {
		require.NoError(t, write(ctx, c.Index(0), view, files{"a": "old", "b": "old"}))
		requireShows(t, c.Index(1), view, files{"a": "old", "b": "old"})
		require.NoError(t, c.Index(2).Stage(ctx, view, 1, func(txn index.Txn) error {
			putAll(txn, files{"a": "new"})
			return nil
		}, nil))
		_, err := c.Index(2).CloseMerge(ctx, view, 1)
		require.NoError(t, err)
		require.NoError(t, c.Index(1).Read(ctx, view, func(r index.Reader) error {
			assert.Equal(t, "old", r.Get(index.Files, "b").Entry.ETag)
			return nil
		}))
		var held sync.WaitGroup
		held.Go(func() {
			found, err := read(ctx, c.Index(1), view)
			assert.NoError(t, err)
			assert.Equal(t, files{"a": "new", "b": "old"}, found)
		})
		time.Sleep(20 * time.Millisecond)
		_, unrevealed := c.Index(0).Reveal(ctx, view, 1)
		require.NoError(t, unrevealed)
		held.Wait()
	}
}
