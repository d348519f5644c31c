package land

import (
	"context"

	"github.com/tinedb/tine/internal/rows/ask"
)

// announceSeized lets other merges pass the tables that this one has altered, if they wrote nothing there. See install/seized.sql.
func (tx *transaction) announceSeized(ctx context.Context) error {
	entries, err := ask.One[*string](ctx, tx.conn, `SELECT jsonb_agg(s)::text FROM tine.list_seized() s`)
	if entries != nil && err == nil {
		_, err = tx.Aside.Exec(ctx, `SELECT tine.announce_seized($1::text::jsonb)`, entries)
	}
	return err
}
