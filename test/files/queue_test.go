package files

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// A caller that gives up during the check gets its context's error. It is not told that the winner failed the check.
func TestAQueueDoesNotRejectAWinnerWhoseCallerGaveUp(t *testing.T) {
	target := fork(t, "main")
	winner := fork(t, target.Name)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	landing, err := shared.Client.Queue(target.Name).Land(ctx, api.MergeRequest{Branch: winner.Name}, func(ctx context.Context, _ client.Branch) error {
		giveUp()
		return ctx.Err()
	})
	require.ErrorIs(t, err, context.Canceled, "Rejected is %v", landing.Rejected)
}
