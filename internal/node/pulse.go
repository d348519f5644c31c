package node

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/index"
)

// The node's part in telling the live tree and bucket from their copies. See pulse.go and change.go in package attach.

const beatMethod rpc.Method[beatRequest, bool] = "stores.beat"

type beatRequest struct {
	Space index.Space
	Age   time.Duration // of the node that asks
}

// lastBeatGrace is what a stopping node gives the stores and main's shard.
const lastBeatGrace = 2 * time.Second

func (n *node) shareBeats() {
	began := time.Now()
	beatMethod.Handle(n.peers, func(ctx context.Context, r *beatRequest) (*bool, error) {
		ctx, cancel := n.host.WithTimeout(context.WithoutCancel(ctx), callTimeout) // one that is cut short leaves its record behind
		defer cancel()
		return new(n.plain.Beat(ctx, r.Space, time.Since(began) > r.Age)), nil
	})
	n.plain.AskOthersBy(func(ctx context.Context, space index.Space) bool {
		ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
		defer cancel()
		return anotherAffirms(ctx, n.host, beatMethod, &beatRequest{space, time.Since(began)})
	})
}

// beatLast outdates the copies that were made while this node ran, so that it cannot be started again on one.
// It may fail, as it does without a quorum. A call to a hung file system cannot be interrupted, and so is left behind.
func (n *node) beatLast() {
	ctx, cancel := context.WithTimeout(context.Background(), lastBeatGrace)
	go func() {
		defer cancel()
		if n.plain.Ready(ctx) == nil {
			_ = n.plain.Outdate(ctx)
		}
	}()
	<-ctx.Done()
}
