package rowstore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// FenceAfter waits a while for the transactions that have written to some branches, keeps others waiting while work runs, and fences them if that succeeds.
// If it returns nil, no row was written in between. If work has succeeded and it returns an error, AwaitFenced says whether that is so.
//
// The manifest has yet to count this discard. So the fence counts as the next, which holds only for doors that have stopped vouching for the branch.
func (s *Store) FenceAfter(ctx context.Context, ids []branch.ID, wait time.Duration, work func(context.Context) error) error {
	var failure error // the caller's own, and not the server's
	err := pgx.BeginFunc(ctx, s.holds, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT set_config('lock_timeout', $2, true), tine.exclude_writers(id) FROM unnest($1::int8[]) id`, ids, fmt.Sprint(wait.Milliseconds()))
		if sqlstate.Of(err) == sqlstate.LockNotAvailable {
			failure = branch.ErrInvalid.Withf("a transaction that has written to the branch stayed open for %g s, so nothing was changed; end it, and try again", wait.Seconds())
		} else if err == nil {
			failure = keepingAlive(ctx, tx.Conn().Ping, work)
		}
		if err = cmp.Or(failure, err); err == nil {
			_, err = tx.Exec(ctx, fenceHeldSQL, ids, s.Discards()+1)
		}
		return err
	})
	if err == nil {
		return s.Fence(ctx, ids) // a later commit, which no failover can lose
	}
	return cmp.Or(failure, classify("holding a branch's writers", err))
}

const fenceHeldSQL = `SELECT tine.fence($1::int8[], '{}', $2)`

// keepingAlive runs work while it keeps the server from ending an idle session.
func keepingAlive(ctx context.Context, ping, work func(context.Context) error) error {
	working, stop := context.WithCancel(ctx)
	var beating sync.WaitGroup
	defer beating.Wait()
	defer stop()
	beating.Go(func() {
		for retry.Sleep(working, heldBeat) {
			_ = ping(ctx) // the fence fails too
		}
	})
	return work(ctx)
}

// AwaitFenced waits for any FenceAfter of a branch that has its lock, and reports whether the branch is fenced, once no failover can change that.
func (s *Store) AwaitFenced(ctx context.Context, id branch.ID) (fenced bool, _ error) {
	_, err := s.admin.Exec(ctx, `SELECT set_config('lock_timeout', '1s', true), pg_advisory_xact_lock_shared(tine.lock_key($1))`, id)
	if err == nil {
		err = s.witnessed(ctx, s.decisions, func(conn *pgxpool.Conn) error { // it writes, since a deposed primary would answer too
			return conn.QueryRow(ctx, `SELECT tine.fenced($1) FROM tine.state FOR UPDATE`, id).Scan(&fenced)
		})
	}
	return fenced, classify("finding the outcome of a rebase", err)
}
