package branching_test

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

// Cutting a source and copying it to main's server may take longer than a caller waits.
func TestARepeatedMergeDoesNotWaitToCutItsSourceAgain(t *testing.T) {
	c := cluster.Start(t, cluster.Options{Faults: true, Nodes: 1})
	request := api.MergeRequest{Branch: c.Fork(t, branch.MainName).Name, RequestID: rand.Text()}
	first, err := c.Client.Merge(t.Context(), request)
	require.NoError(t, err)

	_, release := c.StallAll(t, "cut.marked")
	defer release()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	again, err := c.Client.Merge(ctx, request)
	require.NoError(t, err)
	require.Equal(t, first.ID, again.ID)
}
