package router

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
)

// TwinCuts returns cuts of other branches with the same home, at the instant of one just taken.
func (r *Router) TwinCuts(ctx context.Context, of branch.RowCut, branches []branch.ID) ([]*branch.Cut, error) {
	home, err := r.server(ctx, of.Host())
	if err != nil {
		return nil, err
	}
	return home.TwinCuts(ctx, of, branches)
}
