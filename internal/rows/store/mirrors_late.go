package rowstore

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// mirrorsInBackground returns a function that starts catchUpMirrors, unless that is running. A build may outlast any round of the audit.
func (s *Store) mirrorsInBackground() func() {
	var running sync.Mutex
	return func() {
		if !running.TryLock() {
			return
		}
		go func() {
			defer running.Unlock()
			if err := s.catchUpMirrors(s.life); err != nil && !errors.Is(err, branch.ErrBusy) && s.life.Err() == nil {
				slog.Warn("a history's indexes are out of step, and will be tried again", "error", err)
			}
		}()
	}
}

// catchUpMirrors makes and drops, concurrently, the indexes of side tables that main's DDL has left for later. See side_indexes.sql.
func (s *Store) catchUpMirrors(ctx context.Context) error {
	late, err := ask.All[int64](ctx, s.reclaim, `SELECT id FROM tine.late_mirrors`)
	if err != nil || len(late) == 0 {
		return classify("indexing a history", err)
	}
	lent, err := s.reclaim.Acquire(ctx)
	if err != nil {
		return classify("indexing a history", err)
	}
	conn := lent.Hijack()
	defer conn.Close(ctx)
	// That name gives way to main's DDL. The lock keeps a node that has just taken over the audit from dropping what another is building.
	alone, err := ask.One[bool](ctx, conn, `SELECT pg_try_advisory_lock(hashtextextended('tine late mirrors', 0))
		FROM set_config('application_name', 'tine indexer', false) a, set_config('lock_timeout', '0', false) b`)
	for _, id := range late {
		if alone {
			err = errors.Join(err, catchUpTable(ctx, conn, id))
		}
	}
	return classify("indexing a history", err)
}

func catchUpTable(ctx context.Context, conn *pgx.Conn, id int64) error {
	hopeless := []string{}
	for {
		var mirror, statement *string
		err := conn.QueryRow(ctx, `SELECT step.* FROM (SELECT WHERE tine.may_audit() OFFSET 0) ready, tine.next_late_step($1, $2) step`, id, hopeless).Scan(&mirror, &statement)
		if errors.Is(err, pgx.ErrNoRows) || err == nil && statement == nil {
			return nil
		} else if err != nil {
			return err
		}
		_, err = conn.Exec(ctx, *statement)
		if code := sqlstate.Of(err); strings.HasPrefix(code, "22") || strings.HasPrefix(code, "54") { // it cannot hold every version; reads do without it
			hopeless = append(hopeless, *mirror)
		} else if err != nil {
			return err
		}
	}
}
