package ddl

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Arbiters asks PostgreSQL which indexes an INSERT with ON CONFLICT means, by planning it on an empty copy of its table.
// It returns none if no index matches. Any other *pgconn.PgError is the statement's own fault.
func (p *Planner) Arbiters(ctx context.Context, r Request) ([]string, error) {
	around, err := p.surroundings(ctx, false)
	if err != nil {
		return nil, err
	}
	sel := relevant(around.loadable(r.Catalog), &statement{sql: r.SQL, path: r.Path, reach: reachesSelection, solitary: true})
	var explained []byte
	err = p.lend(ctx, loan{user: r.Branch, selection: sel, around: around, solitary: true}, func(h *holding) error {
		if err := h.adopt(ctx, r.Path, r.Settings); err != nil {
			return err
		}
		result := h.conn.PgConn().ExecParams(ctx, "EXPLAIN (FORMAT JSON, COSTS OFF) "+r.SQL, nil, nil, nil, nil).Read()
		if result.Err == nil {
			explained = result.Rows[0][0]
		}
		return result.Err
	})
	if sqlstate.Of(err) == sqlstate.InvalidReference {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var plans [1]struct {
		Plan struct {
			Arbiters []string `json:"Conflict Arbiter Indexes"`
		}
	}
	if err := json.Unmarshal(explained, &plans); err != nil {
		return nil, fmt.Errorf("reading the plan of an upsert: %w", err)
	}
	return plans[0].Plan.Arbiters, nil
}
