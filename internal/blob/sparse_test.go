package blob

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSparseSumDependsOnlyOnTheBytes(t *testing.T) {
	root, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	tree := &dir{root: root}
	store := NewStore(tree)
	sum := func(contents io.ReaderAt, size int64) []byte {
		h := sha256.New()
		require.NoError(t, SumSparse(h, contents, size))
		return h.Sum(nil)
	}
	for range 10 {
		plain := make([]byte, 1+random.IntN(MaxSize+3*readSize))
		for range random.IntN(6) {
			plain[random.IntN(len(plain))] = 1
		}
		size := int64(len(plain))
		file, err := os.Create(filepath.Join(root, "f"))
		require.NoError(t, err)
		require.NoError(t, writeSparse(file, bytes.NewReader(plain), size))
		want := sum(bytes.NewReader(plain), size)
		require.Equal(t, want, sum(holeyFile{file}, size))
		require.NoError(t, file.Close())

		item, err := tree.Stat(t.Context(), "f")
		require.NoError(t, err)
		from, gap := random.Int64N(size), random.Int64N(3*readSize)
		moved := Splice(Adopt(item), size+gap, Slice(Adopt(item), from, size))
		whole := append(append(bytes.Clone(plain), make([]byte, gap)...), plain[from:]...)
		require.Equal(t, sum(bytes.NewReader(whole), Size(moved)), sum(store.ReaderAt(t.Context(), moved), Size(moved)))

		plain[random.IntN(len(plain))]++
		require.NotEqual(t, want, sum(bytes.NewReader(plain), size))
	}
}
