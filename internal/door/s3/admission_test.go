package s3

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/branch"
)

func TestOneBranchCannotTakeAllTheRoomForBodies(t *testing.T) {
	a := newAdmission(4 * pieceBytes)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	var leaves []func()
	for id := range branch.ID(2) {
		leave, err := a.admit(impatient, id, -1)
		require.NoError(t, err)
		leaves = append(leaves, leave)
		_, err = a.admit(impatient, id, 1)
		require.ErrorIs(t, err, s3wire.SlowDown)
	}
	_, err := a.admit(impatient, 9, 1)
	require.ErrorIs(t, err, s3wire.SlowDown)
	for _, leave := range leaves {
		leave()
	}
	require.Empty(t, a.branches)
	require.True(t, a.all.TryAcquire(4*pieceBytes))
}
