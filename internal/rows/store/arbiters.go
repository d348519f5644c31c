package rowstore

import (
	"context"

	"github.com/tinedb/tine/internal/rows/ddl"
)

// Arbiters is ddl.Planner.Arbiters.
func (s *Store) Arbiters(ctx context.Context, request ddl.Request) ([]string, error) {
	return s.planner.Arbiters(ctx, request)
}
