package blob_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
)

func openDir(t *testing.T) blob.Driver {
	driver, err := blob.OpenDir(t.TempDir())
	require.NoError(t, err)
	return driver
}

func TestDamageIsNeverReturned(t *testing.T) {
	const frame = 64<<10 + 4
	driver, contents := openDir(t), blobtest.Contents(1, 300<<10)
	stored := func(id blob.ID) []byte {
		stored, err := driver.Get(t.Context(), id, 0, id.StoredSize())
		require.NoError(t, err)
		return stored
	}
	for name, damage := range map[string]func([]byte) []byte{
		"a flipped bit":  func(b []byte) []byte { b[frame+9] ^= 1; return b },
		"a short file":   func(b []byte) []byte { return b[:frame] },
		"swapped frames": func(b []byte) []byte { return slices.Concat(b[frame:2*frame], b[:frame], b[2*frame:]) },
		"another blob":   func([]byte) []byte { return stored(blobtest.Write(t, driver, contents)[0].Blob) },
	} {
		extents := blobtest.Write(t, driver, contents)
		id := extents[0].Blob
		damaged := damage(stored(id))
		require.NoError(t, driver.Delete(t.Context(), []blob.ID{id}))
		require.NoError(t, driver.Put(t.Context(), id, damaged))
		got, err := blobtest.Read(t, driver, extents, 70_000, 10)
		require.ErrorIs(t, err, blob.ErrCorrupt, name)
		require.Empty(t, got, name)
	}
}

func TestSpliceActsLikePwrite(t *testing.T) {
	driver, random := openDir(t), rand.New(rand.NewPCG(1, 1))
	var model []byte
	var extents []blob.Extent
	for i := range 100 {
		off, edit := random.IntN(len(model)+500), blobtest.Contents(byte(i), 1+random.IntN(900))
		model = append(model, make([]byte, max(off+len(edit)-len(model), 0))...)
		copy(model[off:], edit)
		extents = blob.Splice(extents, int64(off), blobtest.Write(t, driver, edit))
	}
	got, err := blobtest.Read(t, driver, extents, 0, 1<<30)
	require.NoError(t, err)
	require.True(t, bytes.Equal(model, got))

	for _, want := range []bool{true, false} {
		same, err := blob.NewStore(driver).Equal(t.Context(), extents, blobtest.Write(t, driver, model))
		require.NoError(t, err)
		require.Equal(t, want, same)
		model[len(model)/2]++
	}
}

func TestOpenRefusesBadLocationsWithoutRepeatingSecrets(t *testing.T) {
	for _, location := range []string{
		"", "ftp://hunter2@x", "s3://key:hunter2@bucket/path", "s3://key:hunter2@bucket?endpont=x",
		"standin+file://hunter2", "standin+tape://hunter2@127.0.0.1:1", "standin+s3://hunter2@127.0.0.1:1,127.0.0.1:1",
	} {
		_, err := drivers.Open(t.Context(), location)
		require.ErrorIs(t, err, branch.ErrInvalid, location)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
