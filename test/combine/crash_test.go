package combine_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
)

// blobsSince lists the tree's blobs that were made after an instant.
func blobsSince(t *testing.T, since time.Time) (ids []blob.ID) {
	store, err := drivers.Open(t.Context(), drivers.StandinURL("file", shared.Plan.StandinSecret, shared.Plan.Files))
	require.NoError(t, err)
	defer store.Close()
	for id, err := range store.List(t.Context(), blob.FirstID(since), blob.EndID) {
		require.NoError(t, err)
		ids = append(ids, id)
	}
	return ids
}

func TestAnInterruptedJoinLeavesNothing(t *testing.T) {
	const coordinator = "node1"
	for _, step := range []string{"joins-stored", "closed"} {
		t.Run(step, func(t *testing.T) {
			main := onMain(t).project()
			winner := main.fork().work(10, "winner")
			main.work(20, "engineer")
			began := time.Now().Add(time.Millisecond)
			require.Len(t, winner.merge(api.MergeRequest{Combine: true, DryRun: true}).Joined, 3)
			require.Empty(t, blobsSince(t, began))

			direct, err := client.New(client.Config{URL: "http://" + shared.Plan.Nodes[0].Control, Token: shared.Plan.Token, RetryFor: time.Minute})
			require.NoError(t, err)
			shared.Hold(t, coordinator)
			reached := shared.Arm(t, "merge."+step, "kill")
			ctx, abandon := context.WithCancel(t.Context())
			go func() { _, _ = direct.Merge(ctx, api.MergeRequest{Branch: winner.Name, Combine: true}) }()
			require.Eventually(t, reached, time.Minute, time.Millisecond)
			abandon()
			require.Len(t, blobsSince(t, began), 1)
			shared.Up(t, coordinator)
			require.Eventually(t, func() bool { return len(blobsSince(t, began)) == 0 }, 90*time.Second, 200*time.Millisecond)

			main.requireHolds("10 engineer 30 40 50", "engineer first second")
			winner.combine()
			main.requireHolds("winner engineer 30 40 50", "engineer first second winner")
		})
	}
}
