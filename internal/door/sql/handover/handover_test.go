package handover

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeavingIsFoundOnlyBetweenMessages(t *testing.T) {
	stream := []byte("D\x00\x00\x00\x07>>>1\x00\x00\x00\x04D\x00\x00\x00>" + string(slices.Repeat([]byte{Leaving}, Leaving-4)) + "Z\x00\x00\x00\x05I>")
	for size := 1; size <= len(stream); size++ {
		var lookout Lookout
		found, before := -1, 0
		for piece := range slices.Chunk(stream, size) {
			if at := lookout.Find(piece); at >= 0 && found < 0 {
				found = before + at
			}
			before += len(piece)
		}
		require.Equal(t, len(stream)-1, found, "in pieces of %d", size)
	}
}
