package checkout

import (
	"crypto/sha256"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func TestASumDependsOnTheBytesAndNotOnTheHoles(t *testing.T) {
	const hole = blob.Huge + 5*sumBlock + 7
	sumOf := func(before, written, after int64) []byte { // so many zeros, of which the last are written, then a byte, and more zeros
		s := newSummer(io.Discard, before+1+after)
		require.NoError(t, s.Skip(before-written))
		_, err := s.Write(append(make([]byte, written), 'x'))
		require.NoError(t, err)
		require.NoError(t, s.Skip(after))
		return s.end()
	}
	want := sumOf(hole, 0, 1<<39)
	require.Equal(t, want, sumOf(hole, 3*sumBlock+1, 1<<39))
	require.NotEqual(t, want, sumOf(hole+sumBlock, 0, 1<<39-sumBlock))
	require.NotEqual(t, want, sumOf(hole, 0, 1<<39+1))

	plain, large := sha256.New(), newSummer(io.Discard, 2*blob.Huge)
	for _, w := range []io.Writer{plain, large} {
		require.NoError(t, filewire.WriteZeros(w, 3*sumBlock+1))
		_, _ = w.Write([]byte("x"))
	}
	require.Equal(t, plain.Sum(nil), large.end())
}
