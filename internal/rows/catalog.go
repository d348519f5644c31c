package rows

import (
	"context"
	"encoding/json"

	"github.com/jackc/pgx/v5"
	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// querier is a pool, connection or transaction.
type querier interface {
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// catalogs caches what never changes: the schema of a cut, and of a generation.
type catalogs struct {
	byMarker     *otter.Cache[uint64, *schema.Catalog]
	byGeneration *otter.Cache[string, *schema.Catalog]
}

func newCatalogs() *catalogs {
	return &catalogs{
		byMarker:     otter.Must(&otter.Options[uint64, *schema.Catalog]{MaximumSize: 100_000}),
		byGeneration: otter.Must(&otter.Options[string, *schema.Catalog]{MaximumSize: 256}),
	}
}

// Catalog returns the schema that view inherits, or main's as it is now.
func (s *Store) Catalog(ctx context.Context, view *branch.View) (*schema.Catalog, error) {
	if view.Parent == nil {
		catalog, err := s.catalogs.of(ctx, s.admin, lineageOf(view, nil))
		return catalog, classify("reading the schema", err)
	}
	marker := view.Cut.Rows.Marker
	if catalog, ok := s.catalogs.byMarker.GetIfPresent(marker); ok {
		return catalog, nil
	}
	catalog, err := s.catalogs.of(ctx, s.admin, lineageOf(view.Parent, view.Cut))
	if err != nil {
		return nil, classify("reading the schema", err)
	}
	s.catalogs.byMarker.Set(marker, catalog)
	return catalog, nil
}

// of returns the schema of a lineage.
func (c *catalogs) of(ctx context.Context, db querier, layers lineage) (*schema.Catalog, error) {
	branches, snapshots := layers.arrays()
	var generation string
	err := db.QueryRow(ctx, `SELECT tine.generation($1, $2::text[]::pg_snapshot[])`, branches, snapshots).Scan(&generation)
	if err != nil {
		return nil, err
	}
	if catalog, ok := c.byGeneration.GetIfPresent(generation); ok {
		return catalog, nil
	}
	var document []byte
	if err := db.QueryRow(ctx, script("catalog"), branches, snapshots).Scan(&document); err != nil {
		return nil, err
	}
	catalog := new(schema.Catalog)
	if err := json.Unmarshal(document, catalog); err != nil {
		return nil, err
	}
	c.byGeneration.Set(catalog.Generation, catalog)
	return catalog, nil
}
