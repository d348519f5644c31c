package index_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

func TestSoleRowWriterHearsOfOthers(t *testing.T) {
	t.Parallel()
	const own, other branch.RowWriter = 7, 8
	c, ctx := indextest.Start(t, 3, index.Config{}), t.Context()
	c.Settle()
	x, y := c.Index(0), c.Index(1)
	for name, end := range map[string]func(*branch.View) error{
		"claim": func(view *branch.View) error { return y.ClaimRows(ctx, view, other) },
		"merge": func(view *branch.View) error { _, err := y.CloseMerge(ctx, view, 1); return err },
	} {
		view := c.Fork(c.Main)
		require.NoError(t, x.ClaimRows(ctx, view, own))
		c.Await("a promise", func() bool {
			writer, err := x.RowWriter(ctx, view)
			require.NoError(t, err)
			require.Equal(t, own, writer)
			_, promised := x.PromisedRowWriter(view.Branch)
			return promised
		})
		require.NoError(t, end(view))
		_, promised := x.PromisedRowWriter(view.Branch)
		require.False(t, promised, name)
		require.NoError(t, x.ClaimRows(ctx, view, own))
		writer, err := x.RowWriter(ctx, view)
		require.NoError(t, err)
		require.Equal(t, branch.SeveralRowWriters, writer, name)
	}
}
