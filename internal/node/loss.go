package node

import (
	"context"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// AcceptLoss implements api.Service.
func (n *node) AcceptLoss(ctx context.Context, r api.AcceptLossRequest) error {
	ctx = manifest.Meaning(ctx, r.IDs)
	if err := checkNames(r.Branches); err != nil {
		return err
	}
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := n.manifest.Do(ctx, manifest.Command{Request: manifest.NewRequest(r.RequestID, r), AcceptLoss: r.Branches})
	return err
}

func (d directory) MarkLoss(ctx context.Context, id branch.ID, kind branch.LossKind, detail string) error {
	return d.manifest.MarkLoss(ctx, id, kind, detail)
}

// incomplete returns the oldest of the live branches in the caller's reach that have losses.
func incomplete(ctx context.Context, s *manifest.State) (branches []api.Branch) {
	for b := range s.Live(0) {
		if b.Doubts() != nil && len(branches) < api.MaxIncomplete && mayReach(ctx, s, b.ID) == nil {
			branches = append(branches, describe(s, b, s.NameOf(parentOf(s, b))))
		}
	}
	return branches
}
