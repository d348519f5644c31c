package consensus

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPartsSumIsRightWhetherItIsReadOrDerived(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 500 {
		data := make([]byte, 2+random.IntN(1<<random.IntN(20)))
		_, _ = source.Read(data)
		from := random.IntN(len(data) - 1)
		part := data[from : len(data)-random.IntN(2)]
		at, ok := placed{data, place{sum: crc32.Checksum(data, castagnoli)}}.find(part)
		require.True(t, ok)
		require.Equal(t, crc32.Checksum(part, castagnoli), at.sum)
	}
}
