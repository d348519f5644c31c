package follow

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Surrender moves to main's server the sequences that some branches had made on
// this host by a cut, so that branches on any server can draw from them.
//
// Branches go on drawing meanwhile, and none is waited for. Main gets its copy
// first, and then a flag goes up here that every snapshot sees. A draw looks for the
// flag after it has taken a local key, so the local value read after raising
// it lies past every key that was used. Main draws up to that value before it
// lends any key. If this is interrupted, it can be repeated or left as it is.
func (f *Follower) Surrender(ctx context.Context, owners []branch.ID, until branch.RowCut) error {
	var sequences []uint32
	var creations string
	err := f.host.QueryRow(ctx, script("host/surrender"), owners, until.Snapshot.String()).Scan(&sequences, &creations)
	if err != nil || len(sequences) == 0 {
		return unavailable("moving sequences to main's server", err)
	}
	var drawn []*int64
	for _, step := range []func() error{
		func() error { return commit(ctx, f.mainStore, f.main, creations) },
		func() error { return f.thawed(ctx) },
		func() error { return f.Borrow(ctx, sequences) },
		func() error { return commit(ctx, f.hostStore, f.host, `SELECT tine.raise_flags($1)`, sequences) },
		func() error {
			fault.Point("surrender.flagged")
			return f.host.QueryRow(ctx, `SELECT ARRAY(SELECT tine.drawn_here(s) FROM unnest($1::oid[]) s)`, sequences).Scan(&drawn)
		},
		func() error {
			return commit(ctx, f.mainStore, f.main, `SELECT tine.draw_up_to(s, drawn) FROM unnest($1::oid[], $2::int8[]) u (s, drawn)`, sequences, drawn)
		},
		func() error { return f.Borrow(ctx, sequences) },
		func() error { return f.thawed(ctx) },
		func() error {
			return commit(ctx, f.hostStore, f.host, `DELETE FROM tine.sequences WHERE sequence = ANY ($1)`, sequences)
		},
	} {
		if err := step(); err != nil {
			return unavailable("moving sequences to main's server", err)
		}
	}
	return nil
}

// commit runs sql as one lasting transaction, after those of other nodes that surrender.
func commit(ctx context.Context, server *rowstore.Store, pool *conns.Pool, sql string, args ...any) error {
	return lastingly(ctx, server, pool, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, `BEGIN; SET LOCAL lock_timeout = '5s'; SET LOCAL idle_in_transaction_session_timeout = '3s'; SELECT pg_advisory_xact_lock(tine.lock_key(-12))`); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, sql, args...)
		return err
	})
}

// BorrowFor is Borrow of every sequence that main's server keeps for some branches.
func (f *Follower) BorrowFor(ctx context.Context, owners []branch.ID) error {
	var sequences []uint32
	if err := f.main.QueryRow(ctx, `SELECT ARRAY(SELECT sequence FROM tine.annexed_sequences WHERE branch = ANY ($1))`, owners).Scan(&sequences); err != nil {
		return unavailable("borrowing sequences", err)
	}
	return errors.Join(f.Borrow(ctx, sequences), f.recount(ctx))
}
