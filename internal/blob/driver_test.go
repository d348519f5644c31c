package blob_test

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/blob/drivers"
)

func TestDirDriver(t *testing.T) {
	t.Parallel()
	driver, err := drivers.Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	blobtest.Conform(t, driver)
	testPlain(t, driver)
}

type readerAt func([]byte, int64) (int, error)

func (r readerAt) ReadAt(p []byte, off int64) (int, error) { return r(p, off) }

func TestInterruptedReplaceLeavesNothing(t *testing.T) {
	root := t.TempDir()
	driver, err := drivers.Open(t.Context(), root)
	require.NoError(t, err)
	plain := blob.NewStore(driver).Plain()
	_, err = plain.Replace(t.Context(), blob.Item{Path: "f", Size: 1, Mode: 0o644}, "", readerAt(func(p []byte, _ int64) (int, error) {
		require.NoError(t, plain.Interrupt(t.Context(), "f"))
		left, err := filepath.Glob(filepath.Join(root, blob.Reserved, "*"))
		require.Equal(t, []string{filepath.Join(root, blob.Reserved, "turns")}, left) // the file of locks
		return len(p), err
	}))
	require.Error(t, err)
	require.NoFileExists(t, filepath.Join(root, "f"))
}

func TestS3Driver(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	config, _ := blobtest.Seaweed(t)
	driver, err := drivers.OpenS3(t.Context(), config)
	require.NoError(t, err)
	blobtest.Conform(t, driver)
	testPlain(t, driver)
	testOddKeys(t, driver)
}

// testPlain takes one real path through adoption, write-back and an outside change.
func testPlain(t *testing.T, driver blob.Driver) {
	ctx, store := t.Context(), blob.NewStore(driver)
	plain := store.Plain()
	const path = "a b+%é.txt"
	replace := func(old string, contents []byte) (blob.Item, error) {
		item := blob.Item{Path: path, Size: int64(len(contents)), Mode: 0o644, Modified: time.Now()}
		var err error
		item.Tag, err = plain.Replace(ctx, item, old, bytes.NewReader(contents))
		return item, err
	}
	walk := func() (tags []string) {
		for item, err := range plain.Walk(ctx, "") {
			require.NoError(t, err)
			tags = append(tags, item.Path+item.Tag)
		}
		return tags
	}

	contents := blobtest.Contents(3, blob.MaxSize+100)
	first, err := replace("", contents)
	require.NoError(t, err)
	require.Equal(t, []string{path + first.Tag}, walk(), "the reserved prefix is left out")
	_, err = replace("", []byte("x"))
	require.ErrorIs(t, err, blob.ErrChanged)

	extents := blob.Adopt(first)
	readsBack := func() {
		got, err := blobtest.Read(t, driver, extents, blob.MaxSize-50, 100)
		require.NoError(t, err)
		require.Equal(t, contents[blob.MaxSize-50:][:100], got)
	}
	readsBack()
	require.NoError(t, store.Preserve(ctx, extents, nil))
	second, err := replace(first.Tag, []byte("second"))
	require.NoError(t, err)
	readsBack()

	third, err := replace(second.Tag, []byte("the third"))
	require.NoError(t, err)
	_, err = blobtest.Read(t, driver, blob.Adopt(second), 0, 6)
	require.ErrorIs(t, err, blob.ErrChanged, "it was not preserved")
	_, err = replace(second.Tag, []byte("x"))
	require.ErrorIs(t, err, blob.ErrChanged)
	require.ErrorIs(t, plain.Remove(ctx, path, second.Tag), blob.ErrChanged)

	require.NoError(t, plain.Purge(ctx))
	require.Empty(t, blobtest.List(t, driver, "", blob.EndID))
	require.Equal(t, []string{path + third.Tag}, walk())
	require.NoError(t, plain.Remove(ctx, path, third.Tag))
	_, err = plain.Stat(ctx, path)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
