package index_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

func TestAMergeLargerThanAnEntryOfTheLogLandsWholeOrNotAtAll(t *testing.T) {
	c, ctx := indextest.Start(t, 1, index.Config{}), t.Context()
	x, large := c.Index(0), files{}
	for n := range 40 {
		large[fmt.Sprint(n)] = strings.Repeat(fmt.Sprint(n%10), 1<<20)
	}
	stage := func(id branch.MergeID, writes files) error {
		return x.Stage(ctx, c.Main, id, func(txn index.Txn) error {
			putAll(txn, writes)
			return nil
		}, nil)
	}
	require.NoError(t, stage(1, large))
	requireShows(t, x, c.Main, files{})
	require.NoError(t, x.Unstage(ctx, c.Main, 1))
	require.ErrorIs(t, stage(1, large), branch.ErrBusy)

	require.NoError(t, stage(2, large))
	require.NoError(t, stage(2, files{"small": "1"}), "staging again replaces every part")
	_, err := x.Reveal(ctx, c.Main, 2)
	require.NoError(t, err)
	requireShows(t, x, c.Main, files{"small": "1"})

	require.NoError(t, stage(3, large))
	_, err = x.Reveal(ctx, c.Main, 3)
	require.NoError(t, err)
	large["small"] = "1"
	requireShows(t, x, c.Main, large)
}
