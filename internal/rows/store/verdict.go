package rowstore

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/land"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	databaseOID    = "database"
	prepares       = "prepares" // whether max_prepared_transactions, which only a restart changes, allows any
	preparedMerges = `FROM pg_prepared_xacts WHERE database = current_database() AND gid ~ '^tine:\d+:\d+$'`
	stagedMerges   = `SELECT split_part(gid, ':', 3)::int8 ` + preparedMerges + ` UNION ` + heldMerges
)

// transactionName returns a merge's prepared transaction as a literal. The databases of a server share one list of them.
func transactionName(conn *pgxpool.Conn, id branch.MergeID) string {
	return fmt.Sprintf("'tine:%d:%d'", conn.Conn().PgConn().CustomData()[databaseOID], id)
}

// suspend prepares a merge's transaction, or holds it open if the server prepares none, or not this one.
func (s *Store) suspend(ctx context.Context, conn *pgxpool.Conn, id branch.MergeID, notifies bool) (held bool, err error) {
	if notifies || conn.Conn().PgConn().CustomData()[prepares] == false {
		return true, s.hold(ctx, conn, id)
	}
	_, err = conn.Exec(ctx, "PREPARE TRANSACTION "+transactionName(conn, id))
	return false, err
}

// Commit shows what Stage prepared, if anything, and returns once that is replicated.
func (s *Store) Commit(ctx context.Context, id branch.MergeID) error {
	return classify("committing a merge", s.resolve(ctx, "COMMIT", id))
}

// RolledBack reports whether a prepared transaction has ended without a commit. Commit cannot tell that from a repeat of itself.
func (s *Store) RolledBack(ctx context.Context, xid uint64) (bool, error) {
	lost, err := ask.One[bool](ctx, s.decisions, `SELECT pg_xact_status($1::int8::text::xid8) IS NOT DISTINCT FROM 'aborted'`, xid)
	return lost, classify("committing a merge", err)
}

// Abort undoes what Stage prepared, if anything, and returns once that is replicated.
// It also ends a transaction that is open, whose locks a paused coordinator would keep.
func (s *Store) Abort(ctx context.Context, id branch.MergeID) error {
	_ = s.release(ctx, id, "ROLLBACK") // if that fails, the next statement ends it
	if _, err := s.decisions.Exec(ctx, script("end_staging"), land.TagClass, land.Tag(id)); err != nil {
		return classify("undoing a merge", err)
	}
	if err := s.resolve(ctx, "ROLLBACK", id); err != nil {
		return classify("undoing a merge", err)
	}
	go func() { // it waits for main's open transactions, which no verdict may
		if err := s.lander.DropPrepared(s.life, id); err != nil && s.life.Err() == nil {
			slog.Warn("an index that a merge had prepared is not dropped yet", "merge", id, "error", err)
		}
	}()
	return nil
}

func (s *Store) resolve(ctx context.Context, verb string, id branch.MergeID) error {
	for {
		err := s.witnessed(ctx, s.decisions, func(conn *pgxpool.Conn) error {
			_, err := conn.Exec(ctx, verb+" PREPARED "+transactionName(conn, id))
			return err
		})
		switch sqlstate.Of(err) {
		case "42704": // Resolved already, though perhaps unreplicated. A later commit carries it along.
			on := s.Timeline()
			if _, err := s.mark(ctx, s.decisions, nil); err != nil {
				return err
			}
			return s.Witness(ctx, on)
		case "55000": // Another node is resolving it.
			time.Sleep(5 * time.Millisecond)
		default:
			return err
		}
	}
}

// Staged lists the merges that have a prepared transaction, or one that is held open.
func (s *Store) Staged(ctx context.Context) ([]branch.MergeID, error) {
	ids, err := ask.All[branch.MergeID](ctx, s.decisions, stagedMerges)
	return ids, classify("listing staged merges", err)
}

// Unsettled is Staged, with the merges that have only built an index ahead. Abort undoes those too.
func (s *Store) Unsettled(ctx context.Context) ([]branch.MergeID, error) {
	ids, err := ask.All[branch.MergeID](ctx, s.decisions, stagedMerges+` UNION `+land.PreparingMerges)
	return ids, classify("listing staged merges", err)
}
