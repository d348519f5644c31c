package rowstore

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// eras are those of this server's that the node has heard of, in order. See moves.sql.
type eras struct {
	mu    sync.Mutex
	heard []schema.Era
}

func (e *eras) known() []schema.Era {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.heard
}

func lastOf(eras []schema.Era) int64 {
	if len(eras) == 0 {
		return 0
	}
	return eras[len(eras)-1].Number
}

// learn asks for the eras that have begun since.
func (e *eras) learn(ctx context.Context, db ask.Querier) error {
	result, _ := db.Query(ctx, `SELECT object, description -> 'moves' FROM tine.objects
		WHERE to_xid = '9223372036854775807' AND kind = 'move' AND object > $1 ORDER BY object`, lastOf(e.known()))
	news, err := pgx.CollectRows(result, pgx.RowToStructByPos[schema.Era])
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, era := range news {
		if era.Number > lastOf(e.heard) {
			e.heard = append(e.heard, era)
		}
	}
	return err
}

// Respell returns a catalog in the server's present era.
func (s *Store) Respell(ctx context.Context, catalog *schema.Catalog) (*schema.Catalog, error) {
	if err := s.catalogs.eras.learn(ctx, s.admin); err != nil {
		return nil, classify("reading the schema", err)
	}
	return s.catalogs.latest(catalog), nil
}

// latest returns a catalog in the last era that is known, and keeps that form of it.
func (c *catalogs) latest(catalog *schema.Catalog) *schema.Catalog {
	eras := c.eras.known()
	if catalog.Era >= lastOf(eras) {
		return catalog
	}
	if kept, ok := c.byGeneration.GetIfPresent(catalog.Generation); ok && kept.Era >= lastOf(eras) {
		return kept
	}
	catalog = catalog.In(eras)
	c.byGeneration.Set(catalog.Generation, catalog)
	return catalog
}
