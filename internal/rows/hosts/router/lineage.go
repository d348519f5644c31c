package router

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Precopy is Gather for a branch that is leaving its row host. The ancestors that it has there go along in
// one transaction, as far as they are light. Gather then finds them there, and copies any others one after another.
func (r *Router) Precopy(ctx context.Context, host branch.HostID, view *branch.View, cut *branch.Cut) error {
	to, err := r.server(ctx, host)
	if err != nil {
		return err
	}
	var parts []*rowstore.Mirrorable
	above, at := view, cut
	for ; above.Host == view.Host && r.keeperOf(above) == view.Host && above.Branch != branch.Main; above, at = above.Parent, above.Cut {
		if !above.ReadOnly && !to.mirrorOf(above.Branch).reaches(at) {
			parts = append(parts, &rowstore.Mirrorable{View: above, Cut: at})
		}
	}
	if len(parts) > 1 {
		if err := r.bring(ctx, to, above, at); err != nil {
			return err
		}
		_ = r.on(ctx, view.Host, func(ctx context.Context, from *server) error { // Gather meets any failure again
			return to.while(ctx, func(ctx context.Context) error { return r.sendLineage(ctx, from, to, parts) })
		})
	}
	return r.bring(ctx, to, view, cut)
}

// sendLineage takes a branch, and then its ancestors.
func (r *Router) sendLineage(ctx context.Context, from, to *server, parts []*rowstore.Mirrorable) (err error) {
	for i, part := range parts {
		if part.Owners, err = r.owners(ctx, part.View); err != nil {
			return err
		}
		if i > 0 {
			parts[i-1].Above = part
		}
	}
	for _, part := range r.sendLight(ctx, from, to, parts...) {
		to.mirrorOf(part.View.Branch).extend(part.Cut)
	}
	return nil
}
