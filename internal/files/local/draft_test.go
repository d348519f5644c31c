package local

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDraftMatchesASlice(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		base := bytes.Repeat([]byte{0xff}, random.IntN(100))
		want, d := bytes.Clone(base), &draft{keep: int64(len(base)), size: int64(len(base))}
		grow := func(size int) { want = append(want, make([]byte, max(size-len(want), 0))...) }
		for step := range 60 {
			off, n := random.IntN(120), 1+random.IntN(30)
			switch random.IntN(8) {
			case 0:
				d.truncate(int64(off))
				grow(off)
				want = want[:off]
			case 1:
				d.punch(int64(off), int64(off+n))
				clear(want[min(off, len(want)):min(off+n, len(want))])
			default:
				data := bytes.Repeat([]byte{byte(1 + step)}, n)
				d.write(int64(off), data)
				grow(off + n)
				copy(want[off:], data)
			}
			from := random.IntN(len(want) + 1)
			got := make([]byte, len(want)-from)
			copy(got, base[min(from, len(base)):])
			d.overlay(got, int64(from))
			require.Equal(t, string(want[from:]), string(got), "seed %d, step %d", seed, step)
			held := 0
			for _, p := range d.pieces {
				held += len(p.data)
			}
			require.Equal(t, [2]int{len(want), held}, [2]int{int(d.size), d.bytes})
		}
	}
}
