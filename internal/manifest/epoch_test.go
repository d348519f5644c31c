package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestTwoRestoresOfOneBackupShareOnlyItsSecrets(t *testing.T) {
	restored := func(cluster uint64) *State {
		s := NewState()
		s.root = root{Secret: "secret", NextBranch: 5, NextMerge: 3, LastToken: 2}
		if cluster != 0 {
			s.skip(&Skip{To: 1000, Cluster: cluster}) // by a clock that stands still
			s.skip(&Skip{To: 2000, Cluster: cluster}) // as each later start asks
		}
		return s
	}
	saved, first, second := restored(0), restored(7), restored(8)
	require.Equal(t, branch.ID(1000), first.NextBranch)
	require.Equal(t, branch.MergeID(1000), first.NextMerge)
	require.Equal(t, saved.Credential(4), first.Credential(4))
	require.Equal(t, saved.TokenSecret(2), first.TokenSecret(2))
	for _, other := range []*State{saved, second} {
		require.NotEqual(t, other.Credential(1000), first.Credential(1000))
		require.NotEqual(t, other.TokenSecret(1001), first.TokenSecret(1001))
	}
}
