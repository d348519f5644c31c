package follow

// One bulk write on main would hold up every pull, and so every new fork. So a table with much to apply falls behind: pulls
// leave it out, and a haul brings it along in transactions of its own. Once little is left, a pull takes it in again.
//
// What must hold:
//   - The host has a table that is behind as of its row in tine.behind, and every other as of pulled.
//   - Whoever applies such a table's rows holds that row's lock, and moves or deletes it in the same transaction. So a haul needs no turn.
//   - No table is ahead of pulled, which is all that main vouches for.
//   - The floor, and what the host serves in full, go no further than the table that is furthest behind.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// bulk is the number of new history rows that puts a table behind. They take about a tenth of a second to apply.
var bulk = 5000

// mostHauls bounds those that one node runs side by side.
const mostHauls = 3

// Needs says whether the rows of a table are wanted, given its ID. Nil wants them all.
type Needs = func(table int64) bool

// A position is how far a host has got with each table.
type position struct {
	opened   *branch.Snapshot // the rest
	behind   map[int64]*branch.Snapshot
	unshaped []int64 // among those; see unshaped.go
}

func (p position) shows(cut branch.Snapshot, needs Needs) bool {
	for id, since := range p.behind {
		if !since.Covers(cut) && needs(id) {
			return false
		}
	}
	return covers(p.opened, cut)
}

// behindSQL gives tine.behind, for readBehind.
const behindSQL = `(SELECT jsonb_object_agg(id, since) FROM tine.behind)`

func readBehind(texts map[int64]string) (map[int64]*branch.Snapshot, error) {
	behind := map[int64]*branch.Snapshot{}
	for id, text := range texts {
		since, err := branch.ParseSnapshot(text)
		if err != nil {
			return nil, err
		}
		behind[id] = &since
	}
	return behind, nil
}

// earliest returns the snapshot as of which a host has every table, or nil if pulled is.
func earliest(pulled *branch.Snapshot, behind map[int64]*branch.Snapshot) *branch.Snapshot {
	for _, since := range behind {
		if covers(pulled, *since) {
			pulled = since
		}
	}
	return pulled
}

// since returns the snapshot as of which the host has a table that has been copied.
func (t *turn) since(table *table) *branch.Snapshot {
	since := t.pulled
	if t.behind[table.ID] != nil {
		since = t.behind[table.ID]
	}
	if table.copied.Covers(*since) {
		return table.copied
	}
	return since
}

// keptBy reports whether main, at this floor, still has all the history that the host lacks. A table that needs a copy lacks none.
func (t *turn) keptBy(floor branch.Snapshot) bool {
	for id := range t.behind {
		if table := t.tables.copied[id]; table != nil && !t.since(table).Covers(floor) {
			return false
		}
	}
	return t.pulled.Covers(floor)
}

// leaveBehind gives up a pull that has found too much in some tables.
func (t *turn) leaveBehind(ctx context.Context, ids []int64) error {
	if _, err := t.main.Exec(ctx, `ROLLBACK`); err != nil {
		return err
	}
	if t.host.PgConn().TxStatus() != 'I' {
		if _, err := t.host.Exec(ctx, `ROLLBACK`); err != nil {
			return err
		}
	}
	return t.putBehind(ctx, ids)
}

func (t *turn) putBehind(ctx context.Context, ids []int64) error {
	since := map[int64]string{}
	for _, id := range ids {
		t.behind[id] = t.pulled
		if t.tables.uncopied(id) != nil { // the pulls since then may have left it out
			t.behind[id] = t.opened
		}
		since[id] = t.behind[id].String()
	}
	_, err := t.host.Exec(ctx, `INSERT INTO tine.behind SELECT key::int8, value::pg_snapshot FROM jsonb_each_text($1)`, since)
	return err
}

// stillBehind returns the tables that a pull must leave out.
func (t *turn) stillBehind(ctx context.Context) (ids []int64, _ error) {
	for id := range t.behind {
		table := t.tables.copied[id]
		if t.tables.unready(id) != nil || table != nil && t.isLocked(id) {
			ids = append(ids, id)
			continue
		}
		if table == nil || t.hauls.hasFailed(id) {
			continue
		}
		var rows int
		if err := t.main.QueryRow(ctx, table.sql("backlog"), text(t.since(table)), bulk).Scan(&rows); err != nil {
			return nil, err
		}
		if rows >= bulk {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// takeIn has the pull end the time behind of every table but some.
func (a *applier) takeIn(but []int64) (ids []int64) {
	for id, since := range a.behind {
		if slices.Contains(but, id) {
			continue
		}
		ids = append(ids, id)
		a.batch.Queue(`DELETE FROM tine.behind WHERE id = $1 AND since::text = $2`, id, text(since)).Exec(oneRow) // or a haul has moved it
	}
	return ids
}

func oneRow(done pgconn.CommandTag) error {
	if done.RowsAffected() != 1 {
		return errAgain
	}
	return nil
}

// hauls are one node's.
type hauls struct {
	mu      sync.Mutex
	running map[int64]context.CancelFunc
	copying bool           // one of those is a copy, which takes many connections
	failed  map[int64]bool // a pull must take the table in, and so meet whatever is wrong with it
}

func (h *hauls) hasFailed(id int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.failed[id]
}

// keepOnly forgets the failures of the tables that are behind no longer.
func (h *hauls) keepOnly(behind map[int64]*branch.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.failed, func(id int64, _ bool) bool { return behind[id] == nil })
}

// cancel spares a change of the schema the wait for hauls that it would undo.
func (h *hauls) cancel(undoes func(table int64) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, cancel := range h.running {
		if undoes(id) {
			cancel()
		}
	}
}

// startHaul brings a table a step along: its indexes, or else a copy, or else its rows. It does nothing if this node is at that already, or at too many.
func (t *turn) startHaul(id int64) {
	f, h, table, described, since := t.Follower, &t.hauls, *cmp.Or(t.tables.copied[id], t.tables.unready(id)), t.described, t.behind[id]
	indexes := table.awaitsIndexes()
	copies := table.copied == nil && !indexes
	table.statements = map[string]string{} // the turn goes on using its own
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.running[id] != nil || len(h.running) >= mostHauls || copies && h.copying {
		return
	}
	ctx, cancel := context.WithCancel(f.life)
	h.running[id], h.copying = cancel, h.copying || copies
	f.background.Go(func() {
		defer cancel()
		_ = f.pulse(ctx) // which ends a haul whose server has fallen silent
	})
	f.background.Go(func() {
		defer cancel()
		err := using(ctx, f.main, func(main *pgx.Conn) error {
			return using(ctx, f.host, func(host *pgx.Conn) error {
				own := &turn{Follower: f, main: main, host: host, described: described, behind: map[int64]*branch.Snapshot{id: since}}
				if indexes {
					return own.reindex(ctx, &table)
				} else if copies {
					return own.recopy(ctx, &table)
				}
				return (&applier{turn: own}).haul(ctx, &table)
			})
		})
		if copies || indexes {
			f.noteRecopy(ctx, id, err)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.running, id)
		if copies {
			h.copying = false
		} else if !indexes && err != nil && ctx.Err() == nil && !errors.Is(err, errAgain) && !failedWith(err, codeRestamped) && !failedWith(err, sqlstate.LockNotAvailable) {
			slog.Debug("a table that is behind is left to the next pull", "host", f.id, "side tables", id, "error", err)
			h.failed[id] = true
		}
	})
}

// haul brings one table up to main's present, unless another node is at it, or its schema changes meanwhile.
func (a *applier) haul(ctx context.Context, table *table) error {
	const claimSQL = `SELECT FROM tine.behind WHERE id = $1 AND since::text = $2 FOR UPDATE SKIP LOCKED`
	if free, err := a.host.Exec(ctx, claimSQL, table.ID, text(a.behind[table.ID])); err != nil || free.RowsAffected() == 0 {
		return err
	}
	if _, err := a.main.Exec(ctx, beginSQL(table.ID)); err != nil {
		return err
	}
	var now, floor *branch.Snapshot
	err := a.main.QueryRow(ctx, `SELECT pg_current_snapshot()::text, floor::text FROM tine.followers WHERE host = $1`, a.id).Scan(into(&now), into(&floor))
	if err != nil {
		return err
	} else if since := a.since(table); floor == nil || !since.Covers(*floor) || !now.Covers(*since) {
		return errAgain
	}
	// A pull may be waiting for the row, so it is locked only once one has got this far.
	if err := a.pass(ctx, *now, func(int64) bool { return false }); err != nil {
		return err
	}
	a.batch.Queue(`BEGIN`)
	a.batch.Queue(`SET LOCAL idle_in_transaction_session_timeout = '10s'`) // in case this node freezes
	a.batch.Queue(claimSQL, table.ID, text(a.behind[table.ID])).Exec(oneRow)
	if err := a.flush(ctx); err != nil {
		return err
	}
	var batch pgx.Batch
	a.fetchRows(ctx, &batch, table)
	if err := a.main.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	if err := confirm(ctx, a.main); err != nil {
		return err
	}
	fault.Point("follow-hauled")
	a.batch.Queue(`UPDATE tine.behind SET since = $2::text::pg_snapshot WHERE id = $1`, table.ID, text(now))
	a.batch.Queue(`SELECT tine.require_stamp($1, $2)`, table.ID, table.stamp)
	a.batch.Queue(`SELECT FROM tine.following WHERE tine.covers(pulled, $1::text::pg_snapshot)`, text(now)).Exec(oneRow)
	if err := a.flush(ctx); err != nil {
		return err
	}
	if len(a.astray) > 0 {
		return errors.New("its rows differ from main's")
	}
	defer a.wake()
	_, err = a.host.Exec(ctx, `COMMIT`)
	return errors.Join(err, rowstore.Confirmed(a.host))
}
