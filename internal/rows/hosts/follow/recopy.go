package follow

// A migration that rewrites a large table would hold up every pull while the host copied that again. So the table falls behind, as after
// a bulk write, and is copied beside the pulls. Earlier cuts go on reading what the host had of it.
//
// Such a copy has no turn. It commits only if the table's stamp is still that under which it began, which also keeps a second from doing so.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
)

// smallPages is the size, with its history, up to which a table is copied in the turn. That takes a few pulls' time.
var smallPages int64 = 128

// steady reports whether the host had every table, or had it behind, as of its last pull.
func (t *turn) steady() bool { return t.pulled != nil && covers(t.opened, *t.pulled) }

// deferCopies puts behind the tables that have come to need a copy, if they are large or locked, and those that have a sketch or stale indexes.
func (t *turn) deferCopies(ctx context.Context) error {
	var unready, uncopied, large []int64
	for _, table := range t.tables.all {
		switch {
		case t.behind[table.ID] != nil:
		case len(table.Stale) > 0 && !t.following():
			return errors.Join(t.reindex(ctx, table), errAgain)
		case table.Sketch, len(table.Stale) > 0:
			unready = append(unready, table.ID)
		case table.copied == nil:
			uncopied = append(uncopied, table.ID)
		}
	}
	if unready == nil && uncopied == nil || !t.following() {
		return nil
	}
	locked, err := findLocked(ctx, t.main, uncopied, nil)
	if err != nil {
		return err
	}
	t.locked = append(t.locked, locked...)
	if t.steady() {
		if err := t.main.QueryRow(ctx, script("main/large"), slices.DeleteFunc(uncopied, t.isLocked), smallPages).Scan(&large); err != nil {
			return err
		}
	}
	return t.putBehind(ctx, slices.Concat(unready, locked, large))
}

// recopy copies a table that is behind, unless another node is at it.
//
// A session that does nothing but answer holds the claim, so that it lapses if this node freezes. Whoever has it next ends the session that did the work.
func (t *turn) recopy(ctx context.Context, table *table) error {
	return using(ctx, t.Follower.host, func(claim *pgx.Conn) error {
		var mine bool
		if err := claim.QueryRow(ctx, `SELECT tine.claim_copy($1, $2)`, table.ID, pulseTimeout.String()).Scan(&mine); err != nil || !mine {
			return err
		}
		defer claim.Close(context.WithoutCancel(ctx))
		defer t.host.Close(context.WithoutCancel(ctx)) // which has a lock and a name of its own
		ctx, cancel := context.WithCancel(ctx)
		lapsed := make(chan struct{})
		go func() {
			defer close(lapsed)
			defer cancel()
			for retry.Sleep(ctx, pulseEvery) && claim.Ping(ctx) == nil {
			}
		}()
		defer func() { cancel(); <-lapsed }()
		defer t.wake()

		if _, err := t.host.Exec(ctx, `SELECT tine.begin_copy($1, $2)`, table.ID, table.stamp); err != nil {
			return err
		}
		guard := fmt.Sprintf(`SELECT tine.require_stamp(%d, '%s');`, table.ID, table.stamp)
		from, altered, err := t.openMain(ctx, table.ID)
		if err != nil {
			return err
		} else if altered {
			return errAgain
		}
		err = t.fill(ctx, from, table, guard)
		if unreadable, ok := errors.AsType[*unreadableError](err); ok {
			return t.refuse(ctx, table.ID, unreadable, guard)
		}
		return err
	})
}

// noteRecopy keeps a copy that has failed from being tried again at once.
func (f *Follower) noteRecopy(ctx context.Context, id int64, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, errAgain) && !failedWith(err, codeRestamped) {
		slog.Warn("a row host will try a table's copy or indexes again", "host", f.id, "side tables", id, "error", err)
		retry.Sleep(ctx, longestPause)
	}
}

// codeRestamped is what tine.require_stamp raises.
const codeRestamped = "TH001"
