// Package blobtest holds the suite that every blob driver must pass, and the
// servers to run it against.
package blobtest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/blob"
)

// Contents returns n bytes that depend only on the seed.
func Contents(seed byte, n int) []byte {
	contents := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(contents)
	return contents
}

// Write stores contents.
func Write(t testing.TB, driver blob.Driver, contents []byte) []blob.Extent {
	t.Helper()
	extents, err := blob.NewStore(driver).Write(t.Context(), 2, bytes.NewReader(contents))
	require.NoError(t, err)
	return extents
}

// WriteMany stores count blobs, each of Contents(0, size), and returns their IDs in order.
func WriteMany(t testing.TB, driver blob.Driver, count, size int) []blob.ID {
	t.Helper()
	store, ids, contents := blob.NewStore(driver), make([]blob.ID, count), Contents(0, size)
	var group errgroup.Group
	group.SetLimit(16)
	for i := range ids {
		group.Go(func() error {
			extents, err := store.Write(t.Context(), 2, bytes.NewReader(contents))
			if err == nil {
				ids[i] = extents[0].Blob
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	slices.Sort(ids)
	return ids
}

// Read returns contents from the driver itself, not from a cache.
func Read(t testing.TB, driver blob.Driver, extents []blob.Extent, off, n int64) ([]byte, error) {
	var got bytes.Buffer
	err := blob.NewStore(driver).Read(t.Context(), &got, extents, off, n)
	return got.Bytes(), err
}

// List returns the driver's blobs in [from, to).
func List(t testing.TB, driver blob.Driver, from, to blob.ID) (ids []blob.ID) {
	t.Helper()
	for id, err := range driver.List(t.Context(), from, to) {
		require.NoError(t, err)
		ids = append(ids, id)
	}
	return ids
}

// Conform tests a driver that nothing else is using.
func Conform(t *testing.T, driver blob.Driver) {
	t.Run("Ranges", func(t *testing.T) { testRanges(t, driver) })
	t.Run("Missing", func(t *testing.T) { testMissing(t, driver) })
	t.Run("PutAgain", func(t *testing.T) { testPutAgain(t, driver) })
	t.Run("ListAndDelete", func(t *testing.T) { testListAndDelete(t, driver) })
	t.Run("EarlierLayout", func(t *testing.T) { testEarlierLayout(t, driver) })
	t.Run("FailedSource", func(t *testing.T) { testFailedSource(t, driver) })
}

func testRanges(t *testing.T, driver blob.Driver) {
	random := rand.New(rand.NewPCG(1, 2))
	for i, size := range []int64{0, 1, 8000, 64<<10 - 1, 64 << 10, 64<<10 + 1, 300 << 10, 1 << 20, blob.MaxSize + 70_000} {
		contents := Contents(byte(i), int(size))
		extents := Write(t, driver, contents)
		require.Equal(t, size, blob.Size(extents))
		off, n := int64(0), size+1
		for range 6 {
			got, err := Read(t, driver, extents, off, n)
			require.NoError(t, err)
			require.True(t, bytes.Equal(contents[off:min(off+n, size)], got), "%d bytes at %d of %d", n, off, size)
			off, n = max(size-random.Int64N(200_000), random.Int64N(size+1)), random.Int64N(200_000)
		}
	}
}

func testMissing(t *testing.T, driver blob.Driver) {
	for _, size := range []int64{10, 1 << 20} {
		id := blob.NewID(2, size)
		_, err := driver.Get(t.Context(), id, 0, id.StoredSize())
		require.ErrorIs(t, err, blob.ErrMissing)
		require.NoError(t, driver.Delete(t.Context(), []blob.ID{id}))
	}
}

func testPutAgain(t *testing.T, driver blob.Driver) {
	for _, size := range []int{100, 300 << 10} {
		id := Write(t, driver, Contents(1, size))[0].Blob
		stored, err := driver.Get(t.Context(), id, 0, id.StoredSize())
		require.NoError(t, err)
		require.NoError(t, driver.Put(t.Context(), id, stored))
		require.Equal(t, []blob.ID{id}, List(t, driver, id, id.Next()))
		again, err := driver.Get(t.Context(), id, 0, id.StoredSize())
		require.NoError(t, err)
		require.NoError(t, blob.Verify(id, again))
	}
}

func testListAndDelete(t *testing.T, driver blob.Driver) {
	time.Sleep(2 * time.Millisecond) // IDs sort by the millisecond
	start := blob.FirstID(time.Now())
	ids := WriteMany(t, driver, 1100, 20) // over a page of a listing, and a batch of deletes
	require.Equal(t, ids, List(t, driver, start, blob.EndID))
	require.Equal(t, ids[500:510], List(t, driver, ids[500], ids[510]))
	require.Equal(t, ids[501:511], List(t, driver, ids[500].Next(), ids[510].Next()))
	require.Empty(t, List(t, driver, ids[7], ids[7]))

	for range 2 {
		require.NoError(t, driver.Delete(t.Context(), ids[3:]))
	}
	require.Equal(t, ids[:3], List(t, driver, start, blob.EndID))
	_, err := driver.Get(t.Context(), ids[3], 0, ids[3].StoredSize())
	require.ErrorIs(t, err, blob.ErrMissing)
}

// The blobs of earlier releases have no placing, and lie in no lane.
func testEarlierLayout(t *testing.T, driver blob.Driver) {
	laned := Write(t, driver, []byte("new"))[0].Blob
	id, table := laned[:len(laned)-2], crc32.MakeTable(crc32.Castagnoli)
	stored := binary.LittleEndian.AppendUint32([]byte("old"), crc32.Update(crc32.Checksum([]byte(id), table), table, []byte("old")))
	require.NoError(t, driver.Put(t.Context(), id, stored))
	_, err := blob.GetVerified(t.Context(), driver, id, 0, id.StoredSize())
	require.NoError(t, err)
	all := List(t, driver, "", blob.EndID)
	require.True(t, slices.IsSorted(all))
	require.Subset(t, all, []blob.ID{id, laned})
	require.NoError(t, driver.Delete(t.Context(), []blob.ID{id, laned}))
	require.Len(t, List(t, driver, "", blob.EndID), len(all)-2)
}

func testFailedSource(t *testing.T, driver blob.Driver) {
	for _, failure := range []error{errors.New("cut off"), io.ErrUnexpectedEOF} {
		source := io.MultiReader(bytes.NewReader(Contents(2, 2<<20)), iotest.ErrReader(failure))
		_, err := blob.NewStore(driver).Write(t.Context(), 2, source)
		require.ErrorIs(t, err, failure)
	}
}
