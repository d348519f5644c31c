package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestAMergeOfAnEarlierReleaseMayHaveLeftWorkOut(t *testing.T) {
	const fork = branch.ID(7)
	for _, sure := range []bool{true, false} {
		s := NewState()
		s.branches.Set(fork, &node{Branch: Branch{ID: fork}})
		s.linkReceipt(receipt{Target: branch.Main, Cut: &branch.Cut{Branch: fork}, Sure: sure})
		require.Equal(t, !sure, s.LeftOutOfMain(fork))
	}
}
