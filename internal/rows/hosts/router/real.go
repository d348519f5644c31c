package router

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/realdb"
)

// Real returns a server's real databases.
func (r *Router) Real(ctx context.Context, host branch.HostID) (*realdb.Server, error) {
	s, err := r.server(ctx, host)
	if err != nil {
		return nil, err
	}
	return s.real, nil
}
