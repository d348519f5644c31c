package rowstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/branch"
)

// A Warden does what FenceAfter does for any number of branches at once, on one connection.
//
// Its locks belong to the session and not to a transaction, so each branch is held and fenced in its own time, and none waits
// for another's work. A fence is sent only on the session that took the locks. If it commits, they have therefore stood all along.
type Warden struct {
	store *Store
	steps share.Batch[*wardStep]
	watch *watch // nil while nothing is held; it belongs to the batch's one lane
}

// A watch is one session of a Warden.
type watch struct {
	conn  *pgxpool.Conn
	on    Timeline
	locks int
}

// A ward is one call's branches.
type ward struct {
	watch *watch
	held  []branch.ID
}

// A wardStep that asks for nothing keeps the session alive.
type wardStep struct {
	*ward
	hold           []branch.ID
	fence, release bool
}

const (
	// watchTimeout bounds a step, and the server's patience with a silent node.
	watchTimeout = 12 * time.Second

	holdIdleSQL = `SELECT ARRAY(SELECT id FROM unnest($1::int8[]) id WHERE CASE
		WHEN NOT pg_try_advisory_lock(tine.lockers_key(id)) THEN false
		WHEN pg_try_advisory_lock(tine.lock_key(id)) THEN true
		ELSE NOT pg_advisory_unlock(tine.lockers_key(id)) END)`
	releaseSQL = `SELECT pg_advisory_unlock(tine.lock_key(id)), pg_advisory_unlock(tine.lockers_key(id)) FROM unnest($1::int8[]) id`
)

var errWatchEnded = errors.New("the connection that held them has ended")

// NewWarden does no I/O.
func (s *Store) NewWarden() *Warden {
	w := &Warden{store: s}
	w.steps = share.Batch[*wardStep]{Lanes: 1, Most: 256, Work: w.take}
	return w
}

// FenceAfter is Store.FenceAfter, to which it leaves branches that somebody is writing.
func (w *Warden) FenceAfter(ctx context.Context, ids []branch.ID, wait time.Duration, work func(context.Context) error) error {
	own := &ward{}
	do := func(step wardStep) error { // to its end, or a lock could be left behind
		step.ward = own
		return classify("holding a branch's writers", w.steps.Do(context.WithoutCancel(ctx), &step))
	}
	if err := do(wardStep{hold: ids}); err != nil {
		return err
	}
	if len(own.held) < len(ids) {
		_ = do(wardStep{release: true}) // a failure releases them too
		return w.store.FenceAfter(ctx, ids, wait, work)
	}
	released := false
	defer func() {
		if !released {
			_ = do(wardStep{release: true}) // likewise
		}
	}()
	if err := keepingAlive(ctx, func(context.Context) error { return do(wardStep{}) }, work); err != nil {
		return err
	}
	released = true
	if err := do(wardStep{fence: true, release: true}); err != nil {
		return err
	} else if own.held != nil {
		return classify("holding a branch's writers", errWatchEnded)
	}
	return w.store.Witness(ctx, own.watch.on)
}

// take takes some steps in one round trip. Any failure ends the session, and with it every hold.
func (w *Warden) take(ctx context.Context, steps []*wardStep) error {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	steps = slices.DeleteFunc(steps, func(s *wardStep) bool { return s.hold == nil && (w.watch == nil || s.watch != w.watch) })
	if len(steps) == 0 {
		return nil
	}
	var batch pgx.Batch
	if w.watch == nil {
		conn, err := w.store.holds.Acquire(ctx)
		if err != nil {
			return err
		}
		w.watch = &watch{conn: conn, on: w.store.Timeline()}
		batch.Queue(`SELECT set_config('idle_session_timeout', $1, false)`, watchTimeout.String())
	}
	w.queue(&batch, steps)

	conn := w.watch.conn
	err := conn.SendBatch(ctx, &batch).Close()
	if err == nil {
		err = Confirmed(conn.Conn())
	}
	if err != nil {
		_ = conn.Conn().Close(ctx)
	} else if w.watch.locks > 0 {
		return nil
	}
	conn.Release()
	w.watch = nil
	return err
}

func (w *Warden) queue(batch *pgx.Batch, steps []*wardStep) {
	var fenced, released []branch.ID
	holding := false
	for _, step := range steps {
		if step.fence {
			fenced = append(fenced, step.held...)
		}
		if step.release {
			released, step.held = append(released, step.held...), nil
		}
		if step.hold != nil {
			step.watch, holding = w.watch, true
			batch.Queue(holdIdleSQL, step.hold).QueryRow(func(row pgx.Row) error {
				err := row.Scan(&step.held)
				w.watch.locks += len(step.held)
				return err
			})
		}
	}
	if fenced != nil { // the locks must outlast its commit
		batch.Queue(`BEGIN`)
		batch.Queue(fenceHeldSQL, fenced, w.store.Discards()+1)
		batch.Queue(`COMMIT`)
	}
	batch.Queue(releaseSQL, released)
	w.watch.locks -= len(released)
	if w.watch.locks == 0 && !holding {
		batch.Queue(`RESET idle_session_timeout`)
	}
}
