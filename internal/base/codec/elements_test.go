package codec_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
)

func TestElementsAreCountedAtEveryDepth(t *testing.T) {
	type record struct {
		Data  []byte
		Real  float64
		Lists [][]int64
		Names map[int]string
	}
	value := record{bytes.Repeat([]byte{0x9f}, 70_000), -1.5, [][]int64{make([]int64, 300), {math.MinInt64, 1 << 20}}, map[int]string{}}
	for i := range 100 {
		value.Names[i] = "\x85"
	}
	encoded := codec.Marshal([]record{value, value})
	require.Equal(t, 2+2*(2+300+2+100), codec.Elements(encoded))
	require.Equal(t, math.MaxInt32, codec.Elements(encoded[:1000]))
	require.Equal(t, math.MaxInt32, codec.Elements([]byte{0x9f, 1, 0xff}), "a list with no length")
}
