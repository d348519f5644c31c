package consensus_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

func TestOneStoreIsDividedInTwoAndLosesNothing(t *testing.T) {
	t.Parallel()
	const state = "/node/state/"
	t.Run("after a crash as the second was being made", func(t *testing.T) {
		testDividing(t, func(disk vfs.FS) { require.NoError(t, disk.MkdirAll(state+"apart.new/left", 0o700)) })
	})
	t.Run("after a crash once it had its name", func(t *testing.T) {
		testDividing(t, func(disk vfs.FS) {
			_, err := vfs.Clone(disk, disk, state, "/linked", vfs.CloneSync)
			require.NoError(t, errors.Join(err, disk.Rename("/linked", state+"apart")))
		})
	})
}

func testDividing(t *testing.T, crashed func(vfs.FS)) {
	t.Parallel()
	divided := false
	c := consensustest.Start(t, consensustest.Options{Nodes: 1, Started: serve, Groups: func(node int) []consensus.GroupSpec {
		groups := specs(node)
		for i := range groups {
			groups[i].Apart = groups[i].Apart && divided
		}
		return groups
	}})
	values := addToAll(t, c.Host(0))
	c.Stop(0)
	disk := c.CopyDisk(0)
	require.NoError(t, disk.RemoveAll("/node/state/apart")) // and so it is as earlier releases left it
	crashed(disk)
	c.SwapDisk(0, disk)
	divided = true
	for range 2 {
		requireAll(t, c.Restart(0), values)
		require.Equal(t, [2][]consensus.GroupID{{0, 2, 3}, {everywhere, groupCount}}, consensus.GroupsByStore(c.Host(0)))
		values = addToAll(t, c.Host(0))
		c.Crash(0)
	}
}
