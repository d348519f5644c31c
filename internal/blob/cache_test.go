package blob_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
)

// gatedBucket has one object, and counts the reads of it. Each waits for open.
type gatedBucket struct {
	blob.Driver
	blob.Plain
	blob.Versioned
	contents []byte
	open     chan struct{}
	reads    atomic.Int64
}

func (b *gatedBucket) ReadOriginal(ctx context.Context, _ blob.Original, off, n int64) ([]byte, error) {
	b.reads.Add(1)
	select {
	case <-b.open:
		return b.contents[off : off+n], nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func newGatedBucket(size int) (*gatedBucket, *blob.Store, []blob.Extent) {
	bucket := &gatedBucket{contents: blobtest.Contents(1, size), open: make(chan struct{})}
	return bucket, blob.NewStore(bucket), blob.Adopt(blob.Item{Path: "key", Tag: "tag", Size: int64(size)})
}

func TestSiblingsShareTheFetchesOfAnAttachedObject(t *testing.T) {
	for size, pieces := range map[int]int{8000: 1, 1_000_000: 1, 5 << 20: 3} {
		synctest.Test(t, func(t *testing.T) {
			bucket, store, extents := newGatedBucket(size)
			read := func() {
				var got bytes.Buffer
				if err := store.Read(t.Context(), &got, extents, 0, int64(size)); err != nil || !bytes.Equal(bucket.contents, got.Bytes()) {
					t.Errorf("read %d bytes of %d: %v", got.Len(), size, err)
				}
			}
			var siblings sync.WaitGroup
			for range 16 {
				siblings.Go(read)
			}
			synctest.Wait()
			close(bucket.open)
			siblings.Wait()
			read()
			require.EqualValues(t, pieces, bucket.reads.Load())
		})
	}
}

func TestAReaderWhoLeavesFailsNoSibling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, store, extents := newGatedBucket(8000)
		first, leave := context.WithCancel(t.Context())
		errs := make(chan error)
		for _, ctx := range []context.Context{first, t.Context()} {
			go func() { errs <- store.Read(ctx, io.Discard, extents, 0, 8000) }()
			synctest.Wait()
		}
		leave()
		require.ErrorIs(t, <-errs, context.Canceled)
		close(bucket.open)
		require.NoError(t, <-errs)
	})
}
