package blob_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
)

// edited is contents and their extents, changed alike.
type edited struct {
	t       *testing.T
	store   *blob.Store
	want    []byte
	extents []blob.Extent
}

func (e *edited) put(off int, data []byte, extents []blob.Extent) {
	e.want = append(e.want, make([]byte, max(off+len(data)-len(e.want), 0))...)
	copy(e.want[off:], data)
	e.extents = blob.Splice(e.extents, int64(off), extents)
}

func (e *edited) stored(data []byte) []blob.Extent {
	extents, err := e.store.Write(e.t.Context(), 1, bytes.NewReader(data))
	require.NoError(e.t, err)
	return extents
}

func (e *edited) compact() {
	before := e.extents
	var err error
	e.extents, err = e.store.Compact(e.t.Context(), 1, before, func(int64) error { return nil })
	require.NoError(e.t, err)
	require.EqualValues(e.t, len(e.want), blob.Size(e.extents))
}

func (e *edited) check(off, n int) {
	var got bytes.Buffer
	require.NoError(e.t, e.store.Read(e.t.Context(), &got, e.extents, int64(off), int64(n)))
	require.True(e.t, bytes.Equal(e.want[off:min(off+n, len(e.want))], got.Bytes()), "%d bytes at %d", n, off)
}

func TestCompactedContentsStayTheSameAndTheirExtentsFew(t *testing.T) {
	const size, rounds = 24 << 20, 120
	for seed, shape := range []string{"sparse", "dense", "half"} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			driver, err := blob.OpenDir(t.TempDir())
			require.NoError(t, err)
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			e := &edited{t: t, store: blob.NewStore(driver)}
			e.put(0, make([]byte, size), []blob.Extent{{Length: size}})
			if base := blobtest.Contents(1, map[string]int{"dense": size, "half": size / 2}[shape]); len(base) > 0 {
				e.put(0, base, e.stored(base))
			}
			pool := blobtest.Contents(2, 1<<20)
			for round := range rounds {
				// One commit's writes share a blob.
				data := pool[random.IntN(len(pool)/2):][:1+random.IntN(100<<10)]
				extents := e.stored(data)
				for used := 0; used < len(data); {
					n := min(1+random.IntN(1<<random.IntN(14)), len(data)-used)
					e.put(random.IntN(len(e.want)+100), data[used:used+n], blob.Slice(extents, int64(used), int64(n)))
					used += n
				}
				switch n := 1 + random.IntN(400<<10); round % 30 {
				case 9:
					e.put(random.IntN(len(e.want)), make([]byte, n), []blob.Extent{{Length: int64(n)}})
				case 19:
					e.put(random.IntN(len(e.want)), pool[:n], e.stored(pool[:n]))
				case 29:
					e.want = e.want[:len(e.want)-n]
					e.extents = blob.Slice(e.extents, 0, int64(len(e.want)))
				}
				e.compact()
				require.Less(t, len(e.extents), 200, "after about %d writes", 50*round)
				e.check(random.IntN(len(e.want)), random.IntN(300<<10))
			}
			require.True(t, slices.ContainsFunc(e.extents, blob.Extent.Patched))

			// The blobs that the extents name are all that they need.
			needed := slices.Collect(blob.Needs(e.extents))
			for id, err := range driver.List(t.Context(), "", blob.EndID) {
				require.NoError(t, err)
				if !slices.Contains(needed, id) {
					require.NoError(t, e.store.Delete(t.Context(), []blob.ID{id}))
				}
			}
			e.store = blob.NewStore(driver)
			e.check(0, len(e.want))
		})
	}
}

func TestContentsThatDifferOnlyInAPatchAreNotEqual(t *testing.T) {
	driver, err := blob.OpenDir(t.TempDir())
	require.NoError(t, err)
	e := &edited{t: t, store: blob.NewStore(driver)}
	base := blobtest.Contents(1, 1<<20)
	e.put(0, base, e.stored(base))
	original, mark := e.extents, e.stored([]byte("edit"))
	for i := range 60 {
		e.put(300_000+i*100, []byte("edit"), mark)
	}
	loose := e.extents
	e.compact()
	require.Len(t, e.extents, 1)
	for _, other := range [][]blob.Extent{original, loose} {
		same, err := e.store.Equal(t.Context(), e.extents, other)
		require.NoError(t, err)
		require.Equal(t, len(other) > 1, same)
	}
}
