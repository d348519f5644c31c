package follow

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const (
	pulseEvery   = 400 * time.Millisecond
	pulseTimeout = 5 * time.Second
)

// A turn is the right to change what a host has of main. It is a lock that
// belongs to one session, and every such change is made in that session, so a
// node that has lost its turn can write nothing.
type turn struct {
	*Follower
	host, main *pgx.Conn
	on         rowstore.Timeline // the host's

	described, pulled, opened, served *branch.Snapshot // see tine.following
	behind                            map[int64]*branch.Snapshot
	unshaped                          []int64
	wasSteady                         bool // before this turn's pull
}

// takeTurn pulls once, unless another node has reached wanted meanwhile.
// With nothing wanted, it leaves a fresh host alone, and writes nothing unless main has.
func (f *Follower) takeTurn(ctx context.Context, wanted *branch.Snapshot) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(f.pulse(ctx)) }()

	err := using(ctx, f.host, func(host *pgx.Conn) error {
		t := &turn{Follower: f, host: host, on: f.hostStore.Timeline()}
		var taken bool
		var revision string
		var behind map[int64]string
		var batch pgx.Batch
		batch.Queue(`SELECT CASE WHEN coalesce(tine.covers(opened, $1::text::pg_snapshot), $1 IS NULL AND now() - served_at BETWEEN '0' AND $2)
			THEN false ELSE tine.take_turn() END FROM tine.following`, text(wanted), pullEvery*3/4).
			QueryRow(func(row pgx.Row) error { return row.Scan(&taken) })
		batch.Queue(`SELECT described::text, pulled::text, coalesce(opened, served)::text, served::text, revision::text, ` + behindSQL + `, ` + unshapedSQL + ` FROM tine.following`).
			QueryRow(func(row pgx.Row) error {
				err := row.Scan(into(&t.described), into(&t.pulled), into(&t.opened), into(&t.served), &revision, &behind, &t.unshaped)
				if err == nil {
					t.behind, err = readBehind(behind)
				}
				return err
			})
		if err := host.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		}
		if err := t.tell(ctx); err != nil || !taken {
			return err
		}
		if wanted == nil || !covers(t.opened, *wanted) {
			if err := t.work(ctx, revision, wanted != nil); err != nil {
				return err
			}
		}
		_, err := host.Exec(ctx, `SELECT tine.end_turn()`)
		return err
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (t *turn) work(ctx context.Context, revision string, insist bool) error {
	if t.tables == nil || t.tables.revision != revision {
		if err := t.reload(ctx); err != nil {
			return err
		}
	}
	t.working.Store(true)
	defer t.working.Store(false)
	return using(ctx, t.Follower.main, func(main *pgx.Conn) error {
		t.main = main
		if err := t.pull(ctx, insist); err != nil || t.whole() {
			return err
		}
		return t.complete(ctx)
	})
}

// tell lets this node know how far the host has got.
func (t *turn) tell(ctx context.Context) error {
	if t.awaitsHauls() {
		if err := t.hostStore.Witness(ctx, t.on); err != nil {
			return err
		}
	}
	t.learn(t.served, position{t.opened, maps.Clone(t.behind), t.unshaped})
	return nil
}

func (t *turn) reload(ctx context.Context) (err error) {
	t.sequences = sequences{}
	if t.tables, err = readTables(ctx, t.host); err != nil {
		t.tables = nil
	}
	return err
}

// pulse shows both servers that a long turn is alive. It returns when either stops answering, or ctx ends.
func (f *Follower) pulse(ctx context.Context) error {
	for retry.Sleep(ctx, pulseEvery) {
		beat, cancel := context.WithTimeout(ctx, pulseTimeout)
		err := errors.Join(f.main.Ping(beat), f.host.Ping(beat))
		if err == nil && f.working.Load() {
			_, err = f.host.Exec(beat, `SELECT nextval('tine.pulse')`)
		}
		cancel()
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
