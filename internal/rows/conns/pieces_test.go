package conns

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// fitful gives a few bytes or many at a time, with timeouts between.
type fitful struct {
	io.Reader
	*rand.Rand
}

func (f fitful) Read(p []byte) (int, error) {
	if f.IntN(3) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return f.Reader.Read(p[:min(len(p), 1+f.IntN(1<<f.IntN(16)))])
}

func TestALongRowComesInPieces(t *testing.T) {
	for seed := range uint64(10) {
		var sent, rows, got []byte
		for i, size := range []int{1, copyPiece, copyPiece + 1, 0, 3 * copyPiece, 7} {
			row := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(row)
			rows = append(rows, row...)
			sent, _ = (&pgproto3.CopyData{Data: row}).Encode(sent)
		}
		value := bytes.Repeat([]byte("d"), 2*copyPiece)
		sent, _ = (&pgproto3.DataRow{Values: [][]byte{value}}).Encode(sent)

		frontend := InPieces(fitful{bytes.NewReader(sent), rand.New(rand.NewPCG(seed, 0))}, io.Discard)
		for {
			message, err := frontend.Receive()
			if errors.Is(err, os.ErrDeadlineExceeded) {
				continue
			}
			require.NoError(t, err)
			if last, ok := message.(*pgproto3.DataRow); ok {
				require.True(t, bytes.Equal(value, last.Values[0]))
				break
			}
			piece := message.(*pgproto3.CopyData).Data
			require.LessOrEqual(t, len(piece), copyPiece)
			got = append(got, piece...)
		}
		require.True(t, bytes.Equal(rows, got))
	}
}
