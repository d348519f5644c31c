package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
)

func TestANodeThatHasJustComeBackTakesNoOtherForFailed(t *testing.T) {
	beside := func(witness consensus.NodeInfo) []string {
		return failedAmong([]consensus.NodeInfo{{Name: "own"}, witness, {Name: "unheard", Silence: time.Minute, UpFor: time.Hour}}, "own")
	}
	require.Equal(t, []string{"unheard"}, beside(consensus.NodeInfo{Name: "heard throughout", UpFor: time.Hour}))
	require.Empty(t, beside(consensus.NodeInfo{Name: "unheard too", Silence: time.Minute, UpFor: time.Hour}))
	require.Empty(t, beside(consensus.NodeInfo{Name: "just heard again"}))
}
