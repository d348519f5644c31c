package attach

import (
	"context"
	"fmt"
	"iter"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// generated is a flat tree of many files, whose walk can fail part of the way through.
type generated struct {
	blob.Plain
	files, failAt, walked int
	modified              time.Time
}

func (g *generated) Walk(_ context.Context, after string) iter.Seq2[blob.Item, error] {
	return func(yield func(blob.Item, error) bool) {
		for i := range g.files {
			item := blob.Item{Path: fmt.Sprintf("file%08d", i), Tag: "2000-17f0a1b2c3d4e5f6-a1b2c3", Size: 8192, Mode: 0o644, Modified: g.modified}
			if item.Path <= after {
				continue
			}
			g.walked++
			if g.walked == g.failAt {
				yield(blob.Item{}, errFlaky)
				return
			}
			if !yield(item, nil) {
				return
			}
		}
	}
}

// It runs alone. Under the race detector Pebble takes a stack trace for each lookup, and four batches of those share the minute of one call.
func TestListingResumes(t *testing.T) {
	s, ctx := newSite(t, nil), t.Context()
	tree := &generated{Plain: s.plain, files: 7*batchItems + 1, failAt: 6*batchItems + 10}
	s.plain = tree
	require.ErrorIs(t, s.adoptAll(ctx), errFlaky)
	status, err := s.status(ctx)
	require.NoError(t, err)
	require.False(t, status.Attached)
	require.Positive(t, status.Adopted)

	require.NoError(t, s.adoptAll(ctx))
	require.Equal(t, tree.failAt+tree.files-int(status.Adopted), tree.walked)
	status, err = s.status(ctx)
	require.NoError(t, err)
	require.True(t, status.Attached)
	require.EqualValues(t, tree.files, status.Adopted)
	require.Zero(t, status.Pending)
	require.NoError(t, s.index.Read(ctx, mainView, func(r index.Reader) error {
		found := 0
		for range r.Scan(index.Files, "", "") {
			found++
		}
		require.Equal(t, tree.files+1, found) // and the root
		return nil
	}))
}

func TestTimesThatCannotBeStoredAreClamped(t *testing.T) {
	t.Parallel()
	for year, want := range map[int]int64{2400: math.MaxInt64, 1600: math.MinInt64, 1970: 0} {
		s := newSite(t, nil)
		s.plain = &generated{Plain: s.plain, files: 1, modified: time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)}
		require.NoError(t, s.adoptAll(t.Context()))
		require.NoError(t, s.index.Read(t.Context(), mainView, func(r index.Reader) error {
			require.Equal(t, want, r.Get(index.Files, tree.Key("file00000000")).Entry.Modified, year)
			return nil
		}))
	}
}

// BenchmarkListing times all but the walk, for each file.
func BenchmarkListing(b *testing.B) {
	s := newSite(b, nil)
	s.plain = &generated{Plain: s.plain, files: b.N}
	b.ResetTimer()
	require.NoError(b, s.adoptAll(b.Context()))
}

func (*generated) Mounted() bool { return true }
