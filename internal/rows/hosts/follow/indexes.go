package follow

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
)

// A new index of a table larger than largeTable bytes is built beside the pulls, and not in a turn,
// where it would keep every new fork waiting. Until it is done, reads are right without it.
// So is its mirror on the versions, if a branch was writing those: see tine.create_indexes.
var largeTable = 32 << 20

const indexEvery = 10 * time.Second

func (f *Follower) keepIndexes(ctx context.Context) {
	for pause := indexEvery; retry.Sleep(ctx, pause); {
		if seek, _ := f.share(); !seek {
			continue
		}
		pause = indexEvery
		if using(ctx, f.host, func(host *pgx.Conn) error { return f.buildIndexes(ctx, host) }) != nil {
			pause *= 6
		}
	}
}

func (f *Follower) buildIndexes(ctx context.Context, host *pgx.Conn) error {
	result, _ := host.Query(ctx, script("host/indexes"), largeTable)
	statements, err := pgx.CollectRows(result, pgx.RowTo[string])
	if err != nil || len(statements) == 0 {
		return err
	}
	// Under this name the session gives way to a change of the schema.
	if _, err := host.Exec(ctx, `SET application_name = 'tine indexer'`); err != nil {
		return err
	}
	defer host.Close(ctx)
	var mine bool
	if err := host.QueryRow(ctx, `SELECT pg_try_advisory_lock(tine.lock_key(-14))`).Scan(&mine); err != nil || !mine {
		return err
	}
	for _, statement := range statements {
		if _, failure := host.Exec(ctx, statement); failure != nil { // one that cannot hold a branch's rows must not keep back the rest
			slog.Warn("a row host will try an index again", "host", f.id, "statement", statement, "error", failure)
			if err = failure; host.IsClosed() || ctx.Err() != nil {
				break
			}
		}
	}
	return err
}
