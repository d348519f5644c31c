package index_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

// The nodes that read hear of each write only through main's log.
func TestWhatOneCutReadIsShownToAnotherOnlyWhileItHolds(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 4, index.Config{}), t.Context()
	wanted := map[*branch.View]string{}
	for round, value := range []string{"1", "1", "2", "", "3", "3", "4"} {
		writes := files{"key": value}
		if round > 0 && value == wanted[c.Main] {
			writes = files{"other": value}
		}
		if round%2 == 0 {
			require.NoError(t, write(ctx, c.Index(0), c.Main, writes))
		} else {
			merge := branch.MergeID(round)
			require.NoError(t, c.Index(0).Stage(ctx, c.Main, merge, func(txn index.Txn) error { putAll(txn, writes); return nil }, nil))
			_, err := c.Index(0).CloseMerge(ctx, c.Main, merge)
			require.NoError(t, err)
			_, err = c.Index(0).Reveal(ctx, c.Main, merge)
			require.NoError(t, err)
		}
		wanted[c.Main], wanted[c.Fork(c.Main)] = value, value
		for view, want := range wanted {
			for node := range 4 {
				var got string
				require.NoError(t, c.Index(node).Read(ctx, view, func(r index.Reader) error {
					if entry := r.Get(index.Files, "key").Entry; entry != nil {
						got = entry.ETag
					}
					return nil
				}))
				require.Equal(t, want, got, "branch %d on node %d, in round %d", view.Branch, node, round)
			}
		}
	}
}

func TestACutThatWasIntactIsCheckedAgainAfterReclaim(t *testing.T) {
	t.Parallel()
	c, ctx := indextest.Start(t, 1, index.Config{}), t.Context()
	x := c.Index(0)
	require.NoError(t, write(ctx, x, c.Main, files{"key": "old"}))
	fork := c.Fork(c.Main)
	requireShows(t, x, fork, files{"key": "old"})
	require.NoError(t, write(ctx, x, c.Main, files{"key": "new"}))
	requireShows(t, x, fork, files{"key": "old"})
	pruneAll(t, x)
	_, err := read(ctx, x, fork)
	require.ErrorIs(t, err, branch.ErrDiscarded)
}
