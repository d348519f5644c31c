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

func TestANodeThatAloneHasLostTheDatabaseIsTakenForFailed(t *testing.T) {
	failed := func(fitness consensus.Fitness) []string {
		return failedAmong([]consensus.NodeInfo{{Name: "own"}, {Name: "well", UpFor: time.Hour}, {Name: "other", UpFor: time.Hour, Fitness: fitness}}, "own")
	}
	require.Equal(t, []string{"other"}, failed(consensus.Fitness{Aside: true, Lacks: []string{lackDatabase}}))
	require.Empty(t, failed(consensus.Fitness{Lacks: []string{lackDatabase}}), "as all do in a failover")
	require.Empty(t, failed(consensus.Fitness{Aside: true, Lacks: []string{lackBucket}}))
	require.Empty(t, failed(consensus.Fitness{Aside: true}), "it is handing its sessions over")
}
