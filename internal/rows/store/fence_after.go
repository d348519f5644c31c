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
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// FenceAfter waits a while for the transactions that have written to some branches, keeps others waiting while work runs, and fences them if that succeeds.
// If it returns nil, no row was written in between. If work has succeeded and it returns an error, AwaitFenced says whether that is so.
//
// The manifest has yet to count this discard. So the fence counts as the next, which holds only for doors that have stopped vouching for the branch.
func (s *Store) FenceAfter(ctx context.Context, ids []branch.ID, wait time.Duration, work func(context.Context) error) error {
	return s.fenceAfter(ctx, func(tx pgx.Tx) (_ []branch.ID, failure, err error) {
		_, err = tx.Exec(ctx, `SELECT set_config('lock_timeout', $2, true), tine.exclude_writers(id) FROM unnest($1::int8[]) id`, ids, fmt.Sprint(wait.Milliseconds()))
		if sqlstate.Of(err) == sqlstate.LockNotAvailable {
			failure = branch.ErrInvalid.Withf("a transaction that has written to the branch stayed open for %g s, so nothing was changed; end it, and try again", wait.Seconds())
		} else if err == nil {
			failure = keepingAlive(ctx, tx, work)
		}
		return ids, failure, err
	})
}

// FenceIdleAfter is FenceAfter for those of some branches that nobody is writing. It tells work which those are, and fences the ones that work returns.
func (s *Store) FenceIdleAfter(ctx context.Context, ids []branch.ID, work func(held []branch.ID) []branch.ID) error {
	return s.fenceAfter(ctx, func(tx pgx.Tx) (fenced []branch.ID, _, err error) {
		held, err := ask.All[branch.ID](ctx, tx, `SELECT id FROM unnest($1::int8[]) id
			WHERE pg_try_advisory_xact_lock(tine.lockers_key(id)) AND pg_try_advisory_xact_lock(tine.lock_key(id))`, ids)
		if err == nil {
			err = keepingAlive(ctx, tx, func(context.Context) error { fenced = work(held); return nil })
		}
		return fenced, nil, err
	})
}

// fenceAfter runs the transaction. A failure is the caller's own, and err the server's.
func (s *Store) fenceAfter(ctx context.Context, hold func(pgx.Tx) (fenced []branch.ID, failure, err error)) error {
	var ids []branch.ID
	var failure error
	err := pgx.BeginFunc(ctx, s.holds, func(tx pgx.Tx) (err error) {
		ids, failure, err = hold(tx)
		if err = cmp.Or(failure, err); err == nil && len(ids) > 0 {
			_, err = tx.Exec(ctx, `SELECT tine.fence($1::int8[], '{}', $2)`, ids, s.Discards()+1)
		}
		return err
	})
	if err == nil && len(ids) > 0 {
		return s.Fence(ctx, ids) // a later commit, which no failover can lose
	}
	return cmp.Or(failure, classify("holding a branch's writers", err))
}

// keepingAlive runs work while it keeps the server from ending an idle transaction.
func keepingAlive(ctx context.Context, tx pgx.Tx, work func(context.Context) error) error {
	working, stop := context.WithCancel(ctx)
	var beating sync.WaitGroup
	defer beating.Wait()
	defer stop()
	beating.Go(func() {
		for retry.Sleep(working, heldBeat) {
			_ = tx.Conn().Ping(ctx) // the commit fails too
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
