package consensus

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestSilenceDoesNotUndoAnObjection(t *testing.T) {
	var word error = branch.ErrUnavailable
	h := &Host{ctx: t.Context(), log: &logStore{}, logger: slog.Default()}
	h.config.CheckDisk = func(context.Context, Disk, []GroupID) (Floors, error) { return nil, word }
	h.identity.Store(&identity{})
	asked := []NodeName{"b", "c"}
	starting := map[NodeName]*greeting{"b": {}, "c": {}}
	running := map[NodeName]*greeting{"b": {}, "c": {Roster: map[NodeName]string{}, Floors: Floors{1: {7, 2}}}}
	require.NoError(t, h.askOutside(asked, running))
	require.Equal(t, Floors{1: {7, 2}}, *h.floors.Load())

	word = branch.ErrInvalid
	require.Error(t, h.askOutside(asked, starting))
	require.Zero(t, h.nextID)

	word = branch.ErrUnavailable
	require.Error(t, h.askOutside(asked, running))
	require.NotZero(t, h.nextID)
}
