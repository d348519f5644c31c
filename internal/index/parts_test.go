package index_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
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

// stageObjects stages some that each have a blob of their own.
func stageObjects(ctx context.Context, x *index.Index, target *branch.View, id branch.MergeID, count int) error {
	return x.Stage(ctx, target, id, func(txn index.Txn) error {
		for n := range count {
			key := fmt.Sprint("data/", n/1000, "/", n)
			txn.Land(index.Objects, key, &index.Entry{Size: 10, Extents: []blob.Extent{{Blob: blob.NewID(77, 10), Length: 10}}}, index.Stamp{Branch: 77, From: 1})
			txn.Note(index.Objects.Pasts(), key, []byte("a record"))
		}
		return nil
	}, nil)
}

// BenchmarkAWriterBesideALargeMerge reports its longest wait while 200,000 objects are staged, given up, staged again and revealed.
func BenchmarkAWriterBesideALargeMerge(b *testing.B) {
	c, ctx := indextest.Start(b, 1, index.Config{}), b.Context()
	x := c.Index(0)
	beside := func(name string, work func() error) {
		done := make(chan error, 1)
		go func() { done <- work() }()
		var longest time.Duration
		for len(done) == 0 {
			began := time.Now()
			require.NoError(b, write(ctx, x, c.Main, files{"other": "1"}))
			longest = max(longest, time.Since(began))
			time.Sleep(5 * time.Millisecond)
		}
		require.NoError(b, <-done)
		b.ReportMetric(longest.Seconds(), name+"-s")
	}
	for id := branch.MergeID(1); b.Loop(); id += 2 {
		beside("stage", func() error { return stageObjects(ctx, x, c.Main, id, 200_000) })
		beside("unstage", func() error { return errors.Join(x.Unstage(ctx, c.Main, id), x.Prune(ctx, &branch.Retention{})) })
		require.NoError(b, stageObjects(ctx, x, c.Main, id+1, 200_000))
		beside("reveal", func() error {
			_, closeErr := x.CloseMerge(ctx, c.Main, id+1)
			_, err := x.Reveal(ctx, c.Main, id+1)
			return errors.Join(closeErr, err)
		})
	}
}
