package node

import (
	"context"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// Reset implements api.Service.
func (n *node) Reset(ctx context.Context, r api.ResetRequest) (reply api.Branch, _ error) {
	if r.Branch == "" || r.To == "" {
		return reply, branch.ErrInvalid.Withf("name a branch, and the snapshot to reset it to")
	}
	if err := n.plain.Ready(ctx); err != nil {
		return reply, err
	}
	reset := manifest.Reset{Name: r.Branch}
	n.manifest.Read(func(s *manifest.State) { reset.Actor = s.Actor(manifest.BearerOf(ctx)) })
	moved, err := n.mover.Reset(ctx, manifest.NewRequest(r.RequestID, r), reset, r.To)
	if err == nil {
		n.manifest.Read(func(s *manifest.State) { reply = describe(s, moved, s.NameOf(parentOf(s, moved))) })
	}
	return reply, err
}

func (d directory) Follow(ctx context.Context, from *branch.View) (branch.Access, error) {
	return d.manifest.Follow(ctx, from)
}

func (d directory) Successor(ctx context.Context, handle, from branch.ID) (*branch.View, error) {
	return d.manifest.Successor(ctx, handle, from)
}
