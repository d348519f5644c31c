package rowstore

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACopyHoldsBackAtMostAChunk(t *testing.T) {
	sent := make([]string, 4)
	c := &chunks{send: func(stream int, rows io.Reader) error {
		text, err := io.ReadAll(rows)
		sent[stream] += string(text)
		return err
	}}
	write := func(rows ...string) {
		for _, row := range rows {
			_, err := c.Write([]byte(row))
			require.NoError(t, err)
		}
	}
	write("a\n", "b\n", "\n", "\n", "c\n")
	require.Equal(t, make([]string, 4), sent)
	large := strings.Repeat("x", chunkBytes) + "\n"
	write(large, "d\n", "\n", "e\n", "\n")
	require.Equal(t, []string{"a\nb\n", "", "c\n" + large, ""}, sent)
	require.NoError(t, c.flush())
	require.Equal(t, []string{"a\nb\n", "", "c\n" + large + "d\n", "e\n"}, sent)
	require.Equal(t, 4, c.stream)
}

func TestARowInPiecesIsOneStatement(t *testing.T) {
	var sent []string
	c := &chunks{send: func(_ int, rows io.Reader) error {
		text, err := io.ReadAll(rows)
		sent = append(sent, string(text))
		return err
	}}
	for _, piece := range []string{"a\n", "lo", "ng", "\n", "b\n", "cut"} {
		_, err := c.Write([]byte(piece))
		require.NoError(t, err)
	}
	require.ErrorIs(t, c.endLong(io.ErrUnexpectedEOF), io.ErrUnexpectedEOF)
	require.Equal(t, []string{"a\n", "long\n", "b\n", "cut"}, sent)
	require.Zero(t, c.stream)
}
