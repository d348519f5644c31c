package node

import (
	"cmp"
	"context"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/objects/bucket"
	"github.com/tinedb/tine/internal/protocol/merge"
)

// Reset implements api.Service.
func (n *node) Reset(ctx context.Context, r api.ResetRequest) (reply api.Branch, _ error) {
	ctx = manifest.Meaning(ctx, r.IDs)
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

// Rebase implements api.Service.
func (n *node) Rebase(ctx context.Context, r api.RebaseRequest) (api.MergeReply, error) {
	ctx = manifest.Meaning(ctx, r.IDs)
	options := branch.MergeOptions{Exclude: r.Exclude, Choices: r.Choices, Combine: r.Combine, Greatest: r.Greatest}
	if err := cmp.Or(checkMerge(options), checkLabels(r.Labels), n.plain.Ready(ctx)); err != nil {
		return api.MergeReply{}, err
	}
	rebase := manifest.Rebase{Name: r.Branch, Request: manifest.NewRequest(r.RequestID, r), Labels: r.Labels, DropLeftOut: r.DropLeftOut}
	n.manifest.Read(func(s *manifest.State) { rebase.Actor = s.Actor(manifest.BearerOf(ctx)) })
	record, err := n.mover.Rebase(ctx, rebase, merge.Request{Since: r.Since, DryRun: r.DryRun, Options: options})
	if err != nil {
		return api.MergeReply{}, err
	}
	reply := describeMerge(record)
	reply.ID, reply.Into = 0, branch.MainName
	return reply, nil
}

// checkUploads refuses to rebase a branch that has a multipart upload, since no merge carries its parts.
func (n *node) checkUploads(ctx context.Context, view *branch.View) error {
	page, err := n.bucket.ListUploads(ctx, view, bucket.Query{Limit: 1}, "")
	if len(page.Records) > 0 {
		return branch.ErrInvalid.Withf("the branch has a multipart upload in progress, whose parts would be lost; complete or abort it first")
	}
	return err
}

func (d directory) Follow(ctx context.Context, from *branch.View) (branch.Access, error) {
	return d.manifest.Follow(ctx, from)
}

func (d directory) Successor(ctx context.Context, handle, from branch.ID) (*branch.View, error) {
	return d.manifest.Successor(ctx, handle, from)
}
