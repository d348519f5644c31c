package filewire

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWriteWithGapsChangesOnlyWhatWasNotOmitted(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	random := func() Write {
		w := Write{Offset: r.Int64N(20), Data: make([]byte, r.IntN(30))}
		for i := range w.Data {
			w.Data[i] = byte(1 + r.IntN(2))
		}
		return w
	}
	for range 2000 {
		write, omitted, from, to, off := random(), random(), r.Int64N(50), r.Int64N(50), r.Int64N(20)
		want := make([]byte, 25)
		for i, b := range write.Data {
			at := write.Offset + int64(i)
			same := at >= omitted.Offset && at < omitted.End() && omitted.Data[at-omitted.Offset] == b
			if !same && at >= max(from, off) && at < min(to, off+int64(len(want))) {
				want[at-off] = b
			}
		}
		got := make([]byte, len(want))
		write.Omit(omitted)
		end := write.Between(from, to).CopyTo(got, off)
		require.Equal(t, want, got)
		require.Zero(t, slices.Max(append(got[end:], 0)))
	}
}
