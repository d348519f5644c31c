package durable

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileHoldsWhatWasAppendedAndThenZeros(t *testing.T) {
	for _, queued := range []bool{true, false} {
		path, source := filepath.Join(t.TempDir(), "file"), rand.NewChaCha8([32]byte{})
		f, err := Create(path)
		require.NoError(t, err)
		if !queued {
			require.NoError(t, f.queue.close())
			f.queue = nil
		}
		var want []byte
		sizes := []int{1, 100, 100, blockSize - 1, blockSize, 3 * blockSize, 20_000, bulk - 1, bulk, 2 * padding}
		for i := range 100 {
			data := make([]byte, sizes[rand.New(source).IntN(len(sizes))])
			if i%10 == 5 {
				data = make([]byte, blockSize-len(want)%blockSize)
			}
			_, _ = source.Read(data)
			require.NoError(t, f.Append(data))
			want = append(want, data...)
			got, err := os.ReadFile(path)
			require.NoError(t, err)
			rest, ok := bytes.CutPrefix(got, want)
			require.True(t, ok, "after append %d", i)
			require.Zero(t, len(bytes.TrimLeft(rest, "\x00")), "after append %d", i)
		}
		require.NoError(t, f.Close())
	}
}
