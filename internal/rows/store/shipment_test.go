package rowstore

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACopyHoldsBackAtMostAChunk(t *testing.T) {
	sent := make([]string, 4)
	c := &chunks{send: func(stream int, rows *bytes.Buffer) error {
		sent[stream] += rows.String()
		return nil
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
