package wire

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowerFindsTheSameInPiecesOfAnySize(t *testing.T) {
	long, ready := strings.Repeat("e", maxErrorStart+9), Append(nil, 'Z', []byte("I"))
	stream := slices.Concat(Append(nil, '1', nil), Append(nil, 'D', ready), Append(nil, 'E', []byte(long)), ready, Append(nil, 'E', []byte("short")), ready)
	for size := 1; size < 40; size++ {
		var f Follower
		var failures []string
		found := 0
		for piece := range slices.Chunk(stream, size) {
			found += f.Follow(piece, func(start []byte) { failures = append(failures, string(start)) })
		}
		require.Equal(t, 2, found)
		require.Equal(t, []string{long[:maxErrorStart], "short"}, failures)
		require.EqualValues(t, 'Z', f.Last())
	}
}
