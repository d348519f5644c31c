package backup

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/consensus"
)

// Releases before 0.7.0 put a record into one frame, however long it was.
func TestAFrameLongerThanAMessageIsRead(t *testing.T) {
	page := &consensus.Page{Group: 1, Next: make([]byte, rpc.MaxMessage)}
	file := slices.Concat(frame{Head: &head{Format: format}}.encode(), frame{Page: page, Last: true}.encode())
	var last *frame
	require.NoError(t, scanFrames(bytes.NewReader(file), func(f *frame) { last = f }))
	require.Equal(t, rpc.MaxMessage, len(last.Page.Next))
	require.ErrorIs(t, scanFrames(bytes.NewReader(file[:len(file)/2]), func(*frame) {}), errCutShort)
}
