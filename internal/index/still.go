package index

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// Still makes every Update of the branch wait until the hold is released or the branch is fenced, or releases it.
func (x *Index) Still(ctx context.Context, view *branch.View, hold branch.Hold) error {
	_, err := x.apply(ctx, view.Shard, shard.Command{Still: &shard.Still{Branch: view.Branch, Hold: hold}})
	return err
}
