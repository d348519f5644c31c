package pack_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/standin/pack"
)

func open(t *testing.T, dir string) *pack.Disk {
	disk, err := pack.Open(dir)
	require.NoError(t, err)
	t.Cleanup(func() { _ = disk.Close() })
	return disk
}

func segments(t *testing.T, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, "*.pack"))
	require.NoError(t, err)
	return paths
}

func get(t *testing.T, disk *pack.Disk, id blob.ID) []byte {
	stored, err := disk.Get(t.Context(), id, 0, id.StoredSize())
	require.NoError(t, err)
	require.NoError(t, blob.Verify(id, stored))
	return stored
}

func TestConformance(t *testing.T) { blobtest.Conform(t, open(t, t.TempDir())) }

func TestOneProcessOwnsADisk(t *testing.T) {
	dir := t.TempDir()
	open(t, dir)
	_, err := pack.Open(dir)
	require.ErrorContains(t, err, "another stand-in")
}

// The next stand-in may own the directory by then.
func TestAClosedDiskChangesNoFile(t *testing.T) {
	dir := t.TempDir()
	disk := open(t, dir)
	id := blobtest.WriteMany(t, disk, 1, 300_000)[0]
	stored := get(t, disk, id)
	require.NoError(t, disk.Close())
	require.Error(t, disk.Delete(t.Context(), []blob.ID{id}))

	disk = open(t, dir)
	require.Equal(t, stored, get(t, disk, id))
	var puts errgroup.Group
	for range 4 {
		puts.Go(func() (err error) {
			for i := 0; i < 200 && err == nil; i++ {
				err = disk.Put(t.Context(), id, stored)
			}
			return err
		})
	}
	require.NoError(t, disk.Close())
	require.NoError(t, os.RemoveAll(dir))
	require.ErrorIs(t, puts.Wait(), os.ErrClosed)
	require.NoDirExists(t, dir)
}

func TestRestartsAndCompactionsKeepExactlyWhatIsLive(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	disk := open(t, dir)
	var live []blob.ID
	for range 400 {
		switch step := random.IntN(10); {
		case step < 3 || len(live) == 0:
			live = append(live, blobtest.WriteMany(t, disk, 1, []int{1, 5000, 70_000, 300_000}[random.IntN(4)])...)
			slices.Sort(live)
		case step < 5:
			id := live[random.IntN(len(live))]
			require.NoError(t, disk.Put(t.Context(), id, get(t, disk, id)))
		case step < 7:
			i := random.IntN(len(live))
			require.NoError(t, disk.Delete(t.Context(), live[i:i+1]))
			live = slices.Delete(live, i, i+1)
		case step < 8:
			require.NoError(t, disk.Compact(t.Context(), 0))
		default:
			require.NoError(t, disk.Close())
			disk = open(t, dir)
		}
		require.True(t, slices.Equal(live, blobtest.List(t, disk, "", blob.EndID)))
	}
	for _, id := range live {
		get(t, disk, id)
	}
	require.NoError(t, disk.Delete(t.Context(), live))
	require.NoError(t, disk.Compact(t.Context(), 0))
	require.Empty(t, segments(t, dir))
}

func TestDamageCostsOnlyTheRecordsItTouches(t *testing.T) {
	dir := t.TempDir()
	disk := open(t, dir)
	var ids []blob.ID
	for range 6 {
		ids = append(ids, blobtest.WriteMany(t, disk, 1, 1000)...)
	}
	require.NoError(t, disk.Close())
	path := segments(t, dir)[0]
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[bytes.Index(data, []byte(ids[1]))-1] = 0xff // the length of an ID
	data[bytes.Index(data, []byte(ids[3]))+500]++    // contents
	require.NoError(t, os.WriteFile(path, data[:bytes.Index(data, []byte(ids[5]))+900], 0o600))
	require.ElementsMatch(t, []blob.ID{ids[0], ids[2], ids[4]}, blobtest.List(t, open(t, dir), "", blob.EndID))
}

func TestReadsGoOnDuringCompaction(t *testing.T) {
	disk := open(t, t.TempDir())
	kept := blobtest.WriteMany(t, disk, 20, 100)
	done := make(chan struct{})
	var readers errgroup.Group
	for _, id := range kept[:2] {
		readers.Go(func() error {
			for {
				stored, err := disk.Get(t.Context(), id, 0, id.StoredSize())
				if err != nil || blob.Verify(id, stored) != nil {
					return blob.Verify(id, stored)
				}
				select {
				case <-done:
					return nil
				default:
				}
			}
		})
	}
	for range 50 {
		require.NoError(t, disk.Delete(t.Context(), blobtest.WriteMany(t, disk, 2, 5000)))
		require.NoError(t, disk.Compact(t.Context(), 0))
	}
	close(done)
	require.NoError(t, readers.Wait())
}
