package index

import (
	"context"

	"github.com/tinedb/tine/internal/index/shard"
)

// releaseAll ends a holder's leases of one kind in a branch. It is for one who carries on for a holder that has died, and so cannot know their numbers.
var releaseAll = onLeader("release-all", func(r *replica, ctx context.Context, like *shard.Lease) (*struct{}, error) {
	if _, err := r.confirm(ctx); err != nil {
		return nil, err
	}
	now := r.applied()
	leases := now.Branch(like.Branch).Leases
	now.Close()
	for _, lease := range leases {
		if lease.Holder == like.Holder && lease.Follows == like.Follows {
			if _, err := r.propose(ctx, shard.Command{Release: &lease}); err != nil {
				return nil, err
			}
		}
	}
	return &struct{}{}, nil
})
