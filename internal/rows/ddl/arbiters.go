package ddl

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Arbiters asks PostgreSQL which indexes an INSERT with ON CONFLICT means, by planning it on an empty copy of its table.
// It returns none if no index matches. Only the statement's own fault comes without a severity, which lets a function's copy keep it.
func (p *Planner) Arbiters(ctx context.Context, r Request) ([]string, error) {
	around, err := p.surroundings(ctx, false)
	if err != nil {
		return nil, err
	}
	sel := relevant(around.loadable(r.Catalog), &statement{sql: r.SQL, path: r.Path, reach: reachesSelection, solitary: true})
	var explained []byte
	var fault *pgconn.PgError
	err = p.lend(ctx, loan{user: r.Branch, selection: sel, around: around, solitary: true}, func(h *holding) error {
		if err := h.adopt(ctx, r.Path, r.Settings); err != nil {
			return err
		}
		result := h.conn.PgConn().ExecParams(ctx, "EXPLAIN (FORMAT JSON, COSTS OFF) "+r.SQL, nil, nil, nil, nil).Read()
		if result.Err == nil {
			explained = result.Rows[0][0]
		}
		fault, _ = errors.AsType[*pgconn.PgError](result.Err)
		return result.Err
	})
	switch {
	case fault != nil && fault.Code == sqlstate.InvalidReference:
		return nil, nil
	case fault != nil && slices.Contains([]string{"0A", "22", "3F", "42"}, fault.Code[:2]): // its position is in a text that the client never saw
		return nil, sqlstate.Hinted(sqlstate.Errorf(fault.Code, "%s", fault.Message), fault.Hint)
	case err != nil:
		return nil, fmt.Errorf("finding the index of an upsert: %w", err)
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
