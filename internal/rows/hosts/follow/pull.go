package follow

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const (
	// chunkBytes bounds the rows that a node holds at once, however large main's transaction was.
	chunkBytes    = 1 << 20
	worthPlanning = 1000 // rows
	// mostHot bounds the tables that a pull locks on the chance that they have been written.
	mostHot = 64
)

// A sight is main, as one open transaction sees it.
type sight struct {
	snapshot *branch.Snapshot
	floor    *branch.Snapshot // of this host, in tine.followers
	altered  bool             // its schema, since the host's
	vouched  bool             // for what the host has
	written  []int64          // tables, since the last pull
}

var errAgain = errors.New("the pull must start again")

var errDismissed = branch.ErrNotFound.Withf("main does not know this row host")

// pull brings the schema, and every table that has been copied, up to main's present.
func (t *turn) pull(ctx context.Context, insist bool) error {
	s, err := t.settle(ctx)
	if err != nil {
		return err
	}
	t.idle.Store(len(s.written) == 0)
	if !insist && !s.altered && len(s.written) == 0 && t.whole() && time.Since(t.advanced) < advanceEvery {
		_, err := t.main.Exec(ctx, `ROLLBACK`)
		return err
	}
	fault.Point("follow-looked")
	if err := t.deferCopies(ctx); err != nil {
		return err
	}
	t.wasSteady = t.steady()
	left, err := t.stillBehind(ctx)
	if err != nil {
		return err
	}
	a := &applier{turn: t, bounded: t.wasSteady}
	a.batch.Queue(`BEGIN`)
	taken := a.takeIn(left)
	if time.Since(t.sequences.listed) > sweepEvery {
		t.sequences = sequences{}
	}
	if err := a.fetch(ctx, slices.DeleteFunc(s.written, func(id int64) bool { return slices.Contains(left, id) })); err != nil {
		t.sequences = sequences{} // one may have gone
		return a.giveUp(ctx, err)
	}
	if len(a.bulky) > 0 {
		if err := t.leaveBehind(ctx, a.bulky); err != nil {
			return err
		}
		return t.pull(ctx, insist)
	}
	a.batch.Queue(`UPDATE tine.following SET pulled = $1::text::pg_snapshot, described = $1::pg_snapshot, problem = ''`, text(s.snapshot))

	// Main's commit waits for its disk while the host works.
	confirmation := make(chan error)
	go func() { confirmation <- confirm(ctx, t.main) }()
	if err := errors.Join(a.flush(ctx), <-confirmation); err != nil {
		return a.giveUp(ctx, err)
	}
	fault.Point("follow-applied")
	if len(a.astray) > 0 {
		if _, err := t.host.Exec(ctx, `ROLLBACK`); err != nil {
			return err
		}
		return t.spoil(ctx, a.astray)
	}
	t.pulled, t.advanced = s.snapshot, time.Now()
	t.described = s.snapshot
	for _, id := range taken {
		delete(t.behind, id)
	}
	if err := t.commit(ctx); err != nil {
		return err
	}
	t.hauls.keepOnly(t.behind)
	for _, id := range slices.DeleteFunc(left, t.isLocked) {
		if !slices.Contains(t.tables.sketches(), id) {
			t.startHaul(id)
		}
	}
	t.sequences.note(a.moved, a.lasts)
	t.carried = a.newest
	return nil
}

// spoil gives up the pull, and has the next turn copy these tables again.
func (t *turn) spoil(ctx context.Context, ids []int64) error {
	_, err := t.host.Exec(ctx, `UPDATE tine.copies SET snapshot = NULL WHERE id = ANY ($1)`, ids)
	return errors.Join(err, errAgain)
}

// commit ends the host's transaction, and lets it serve what has been pulled if nothing is lacking.
func (t *turn) commit(ctx context.Context) error {
	var batch pgx.Batch
	if t.whole() {
		t.opened, t.served, t.unshaped = t.pulled, earliest(t.pulled, t.behind), t.tables.unshaped()
		batch.Queue(`UPDATE tine.following SET opened = pulled, served = $1::text::pg_snapshot,
			served_at = CASE WHEN $2 AND served::text = $1 THEN served_at ELSE clock_timestamp() END`, text(t.served), len(t.behind) > 0)
	}
	batch.Queue(`COMMIT`)
	if err := errors.Join(t.host.SendBatch(ctx, &batch).Close(), rowstore.Confirmed(t.host)); err != nil {
		return err
	}
	fault.Point("follow-committed")
	return t.tell(ctx)
}

// settle opens a transaction on main whose schema the host has, and that locked
// each written table before it took its snapshot. TRUNCATE and ALTER TABLE hide
// rows from a snapshot that is older than its lock.
func (t *turn) settle(ctx context.Context) (*sight, error) {
	t.hot = t.hot[max(0, len(t.hot)-mostHot):]
	if len(t.locked) > 0 {
		if _, err := t.passOverLocked(ctx); err != nil {
			return nil, err
		}
	}
	guessed := len(t.hot) > 0
	for search := t.pulled != nil; ; search = t.pulled != nil {
		s, err := t.look(ctx, search)
		if failedWith(err, sqlstate.LockNotAvailable) && guessed { // perhaps only for a table that has not been written
			if _, err := t.main.Exec(ctx, `ROLLBACK`); err != nil {
				return nil, err
			}
			t.hot, guessed = nil, false
			continue
		} else if failedWith(err, sqlstate.LockNotAvailable) {
			if more, err := t.passOverLocked(ctx); err != nil {
				return nil, err
			} else if more {
				continue
			}
		}
		if failedWith(err, sqlstate.UndefinedTable) {
			if _, err = t.main.Exec(ctx, `ROLLBACK`); err == nil { // main has dropped some side tables
				t.hot, search = nil, false
				s, err = t.look(ctx, false)
			}
		}
		if err != nil {
			t.hot = nil
			return nil, err
		}
		if !s.vouched {
			return nil, errStranded
		}
		if s.floor == nil || t.pulled != nil && !t.keptBy(*s.floor) {
			if err := t.rejoin(ctx); err != nil {
				return nil, err
			}
			continue
		}
		if !s.altered {
			if s.altered, err = t.canFinishSketch(ctx); err != nil {
				return nil, err
			}
		}
		if s.altered {
			if err := t.alter(ctx); err != nil {
				return nil, err
			}
			t.described = s.snapshot
		}
		if (s.altered || !search) && t.pulled != nil {
			if err := t.main.QueryRow(ctx, t.writtenSQL(), text(t.pulled)).Scan(&s.written); err != nil {
				return nil, err
			}
		}
		s.written = slices.AppendSeq(s.written, maps.Keys(t.behind))
		slices.Sort(s.written)
		s.written = slices.DeleteFunc(slices.Compact(s.written), func(id int64) bool { return t.tables.copied[id] == nil || t.isLocked(id) })
		cold := slices.DeleteFunc(slices.Clone(s.written), func(id int64) bool { return slices.Contains(t.hot, id) })
		if len(cold) == 0 {
			return s, nil
		}
		t.hot = append(slices.DeleteFunc(t.hot, func(id int64) bool { return t.tables.copied[id] == nil }), cold...)
		if _, err := t.main.Exec(ctx, `ROLLBACK`); err != nil {
			return nil, err
		}
	}
}

func (t *turn) look(ctx context.Context, search bool) (*sight, error) {
	s := new(sight)
	var batch pgx.Batch
	for statement := range strings.SplitSeq(beginSQL(t.hot...), ";") {
		batch.Queue(statement)
	}
	if planned, _ := t.main.PgConn().CustomData()["planned"].(time.Time); time.Since(planned) > advanceEvery {
		t.main.PgConn().CustomData()["planned"] = time.Now()
		batch.Queue(`DISCARD PLANS`) // main's tables grow, and their statistics come late
	}
	batch.Queue(`SELECT pg_current_snapshot()::text, floor::text, tine.vouches($1, $3::text::pg_snapshot),
		$2::text IS NULL OR EXISTS (SELECT FROM tine.changes WHERE NOT pg_visible_in_snapshot(xid, $2::pg_snapshot))
		FROM tine.followers WHERE host = $1`, t.id, text(t.described), text(cmp.Or(t.pulled, t.served))).
		QueryRow(func(row pgx.Row) error { return row.Scan(into(&s.snapshot), into(&s.floor), &s.vouched, &s.altered) })
	if search {
		batch.Queue(t.writtenSQL(), text(t.pulled)).QueryRow(func(row pgx.Row) error { return row.Scan(&s.written) })
	}
	err := t.main.SendBatch(ctx, &batch).Close()
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, errDismissed
	}
	return s, err
}

// beginSQL takes no snapshot yet. The lock on a view reaches the tables behind it.
func beginSQL(locked ...int64) string {
	sql, before := `BEGIN ISOLATION LEVEL REPEATABLE READ`, "; LOCK"
	for _, id := range slices.Sorted(slices.Values(locked)) {
		sql, before = sql+fmt.Sprintf(`%s tine_rows.l%[2]d, tine_rows.h%[2]d`, before, id), ","
	}
	if len(locked) > 0 {
		sql += ` IN ACCESS SHARE MODE`
	}
	return sql
}

// rejoin starts a host for which main has kept nothing. Its tables go on serving their cuts until each is copied again.
func (t *turn) rejoin(ctx context.Context) error {
	_, err := t.host.Exec(ctx, `DELETE FROM tine.behind; UPDATE tine.copies SET snapshot = NULL; UPDATE tine.following SET described = NULL, pulled = NULL, opened = served`)
	if err = errors.Join(err, rowstore.Confirmed(t.host)); err != nil {
		return err
	}
	t.described, t.pulled, t.opened = nil, nil, t.served
	clear(t.behind)
	t.locked = nil
	_, err = t.main.Exec(ctx, fmt.Sprintf(`ROLLBACK; UPDATE tine.followers SET floor = pg_current_snapshot(), heard = now() WHERE host = %d`, t.id))
	return errors.Join(err, t.reload(ctx))
}

// An applier carries rows from main's transaction to the host's.
type applier struct {
	*turn
	batch     pgx.Batch // for the host
	bytes     int
	moved     []uint32 // sequences
	lasts     []*int64
	newest    uint64  // of main's cuts
	bounded   bool    // it fetches no more than bulk rows of a table that is not behind
	bulky     []int64 // the tables that had so many
	astray    []int64 // tables found to differ from main's
	unapplied []int64 // the table of each statement in batch that has yet to succeed
	unprinted []int64 // the table, if any, of which main cannot give a row
}

// giveUp returns err, unless a table's rows could not be carried. A copy of that table then succeeds, or is refused.
func (a *applier) giveUp(ctx context.Context, err error) error {
	spoilt := a.unprinted
	if _, ok := errors.AsType[*unreadableError](asUnreadable(err)); ok && spoilt == nil && len(a.unapplied) > 0 {
		spoilt = a.unapplied[:1]
	}
	if spoilt == nil {
		return err
	}
	if _, err := a.host.Exec(ctx, `ROLLBACK`); err != nil {
		return err
	}
	return a.spoil(ctx, spoilt)
}

func (a *applier) fetch(ctx context.Context, written []int64) error {
	var batch pgx.Batch
	for _, id := range written {
		a.fetchRows(ctx, &batch, a.tables.copied[id])
	}
	batch.Queue(script("main/sequences"), a.sequences.oids, a.sequences.lasts).QueryRow(func(row pgx.Row) error {
		var states json.RawMessage
		err := row.Scan(&a.moved, &a.lasts, &states)
		if states != nil {
			a.batch.Queue(`SELECT tine.borrow($1)`, states)
		}
		return err
	})
	batch.Queue(script("main/readings"), a.carried).QueryRow(func(row pgx.Row) error {
		var draws json.RawMessage
		err := row.Scan(&a.newest, &draws)
		if draws != nil {
			a.batch.Queue(`INSERT INTO tine.draws SELECT * FROM jsonb_populate_recordset(NULL::tine.draws, $1) ON CONFLICT DO NOTHING`, draws)
		}
		return err
	})
	batch.Queue(script("main/ends"), text(a.pulled)).QueryRow(func(row pgx.Row) error {
		var ends json.RawMessage
		err := row.Scan(&ends)
		if ends != nil {
			a.batch.Queue(`INSERT INTO tine.ends SELECT * FROM jsonb_populate_recordset(NULL::tine.ends, $1) ON CONFLICT DO NOTHING`, ends)
		}
		return err
	})
	batch.Queue(`INSERT INTO tine.pulls VALUES ($1, pg_current_snapshot())`, a.id)
	return a.main.SendBatch(ctx, &batch).Close()
}

func (a *applier) fetchRows(ctx context.Context, batch *pgx.Batch, table *table) {
	since, most := text(a.since(table)), math.MaxInt
	if a.bounded && a.behind[table.ID] == nil {
		most = bulk
	}
	if len(table.Key) > 0 {
		batch.Queue(table.sql("fetch"), since, most).Query(a.carry(ctx, table, "apply", most))
	} else {
		batch.Queue(table.sql("fetch ledger"), since, true, most).Query(a.carry(ctx, table, "add to ledger", most))
		batch.Queue(table.sql("fetch ledger"), since, false, most).Query(a.carry(ctx, table, "remove from ledger", most))
	}
	batch.Queue(table.sql("fetch origins"), since).Query(a.carry(ctx, table, "add origins", math.MaxInt))
}

// carry returns what gives the rows of one of main's results to a statement on the host.
func (a *applier) carry(ctx context.Context, table *table, statement string, most int) func(pgx.Rows) error {
	return func(result pgx.Rows) error {
		var past, now []pgtype.Text
		for count := 1; result.Next(); count++ {
			if count == most {
				a.bulky = append(a.bulky, table.ID)
			}
			if len(a.bulky) > 0 { // the pull will start again
				continue
			}
			row := result.RawValues()
			past, now = append(past, pgtype.Text{String: string(row[0]), Valid: true}), append(now, pgtype.Text{String: string(row[1]), Valid: row[1] != nil})
			a.bytes += len(row[0]) + len(row[1])
			if a.bytes >= chunkBytes {
				a.queue(table, statement, past, now)
				if err := a.flush(ctx); err != nil {
					return err
				}
				past, now = nil, nil
			}
		}
		if len(past) > 0 {
			a.queue(table, statement, past, now)
		}
		if _, ok := errors.AsType[*unreadableError](asTooLarge(result.Err())); ok {
			a.unprinted = []int64{table.ID}
		}
		return result.Err()
	}
}

func (a *applier) queue(table *table, statement string, past, now pgtype.FlatArray[pgtype.Text]) {
	if len(past) >= worthPlanning {
		a.batch.Queue(`DISCARD PLANS`) // the table may have outgrown them
	}
	args := []any{past}
	if statement == "apply" {
		args = append(args, now)
	}
	a.unapplied = append(a.unapplied, table.ID)
	a.batch.Queue(table.sql(statement), args...).Exec(func(done pgconn.CommandTag) error {
		a.unapplied = a.unapplied[1:]
		if statement != "apply" && done.RowsAffected() != int64(len(past)) { // a row is spelled otherwise now, as when its composite type has grown
			a.astray = append(a.astray, table.ID)
		}
		return nil
	})
}

func (a *applier) flush(ctx context.Context) error {
	err := a.host.SendBatch(ctx, &a.batch).Close()
	a.batch, a.bytes = pgx.Batch{}, 0
	return err
}
