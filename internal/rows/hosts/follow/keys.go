package follow

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// sequences are main's, each with the last value that this node gave the host. It has none until they are listed.
type sequences struct {
	oids   []uint32
	lasts  []*int64
	listed time.Time
}

func (s *sequences) note(moved []uint32, lasts []*int64) {
	if s.oids == nil {
		*s = sequences{append([]uint32{}, moved...), append([]*int64{}, lasts...), time.Now()}
		return
	}
	for i, oid := range moved {
		s.lasts[slices.Index(s.oids, oid)] = lasts[i]
	}
}

// A want is a row of tine.await_wants.
type want struct {
	Sequence  uint32
	Increment int64
	Drawn     *int64
	Unused    *int64
	Size      int64
	Used      *int64
}

// supplyKeys waits a while for branches to want keys, and fetches them from main. See keys.sql.
func (f *Follower) supplyKeys(ctx context.Context, host *pgx.Conn, wait time.Duration, lastWanted *time.Time) error {
	step := 1
	if time.Since(*lastWanted) > 10*time.Second {
		step = 10
	}
	result, _ := host.Query(ctx, `SELECT * FROM tine.await_wants($1, $2)`, wait.Milliseconds(), step)
	wants, err := pgx.CollectRows(result, pgx.RowToStructByPos[want])
	if err != nil || len(wants) == 0 {
		return err
	}
	*lastWanted = time.Now()
	var lending, refills pgx.Batch
	lending.Queue(`BEGIN`)
	for _, w := range wants {
		if w.Used != nil {
			lending.Queue(`SELECT tine.draw_up_to($1, $2)`, w.Sequence, w.Used)
		}
		lending.Queue(`SELECT * FROM tine.lend_keys($1, $2, $3, $4, $5)`, w.Sequence, w.Increment, w.Drawn, w.Unused, w.Size).QueryRow(func(row pgx.Row) error {
			var first, last, since, until *int64
			err := row.Scan(&first, &last, &since, &until)
			refills.Queue(`SELECT tine.refill($1, $2, $3, $4, $5, $6)`, w.Sequence, w.Increment, first, last, since, until)
			return err
		})
	}
	// Or a failover could hand the keys out again.
	err = lastingly(ctx, f.mainStore, f.main, func(main *pgx.Conn) error { return main.SendBatch(ctx, &lending).Close() })
	if failedWith(err, sqlstate.LockNotAvailable) { // by an ALTER SEQUENCE; the branches will ask again
		return nil
	} else if err != nil {
		return err
	}
	fault.Point("follow-keys")
	return host.SendBatch(ctx, &refills).Close()
}

// Borrow lets branches on the host draw from sequences that are on main's server
// and not in main's schema. Each call also brings their last values up to date.
func (f *Follower) Borrow(ctx context.Context, sequences []uint32) error {
	if len(sequences) == 0 {
		return nil
	}
	return f.borrow(ctx, sequences, nil)
}

// recount brings up to date the last values of main's own sequences, for a branch that has drawn keys on another server.
func (f *Follower) recount(ctx context.Context) error {
	var s sequences
	err := f.host.QueryRow(ctx, `SELECT array_agg(sequence), array_agg(CASE WHEN is_called THEN last_value END) 
		FROM tine.borrowed JOIN tine.objects ON (to_xid, kind, object) = ('9223372036854775807', 'sequence', sequence::int8)`).Scan(&s.oids, &s.lasts)
	if err != nil || s.oids == nil {
		return unavailable("borrowing sequences", err)
	}
	if f.borrow(ctx, s.oids, s.lasts) == nil {
		return nil
	}
	return f.borrow(ctx, nil, nil) // one may have gone
}

func (f *Follower) borrow(ctx context.Context, sequences []uint32, known []*int64) error {
	var states json.RawMessage
	err := f.main.QueryRow(ctx, script("main/sequences"), sequences, known).Scan(nil, nil, &states)
	if err == nil && states != nil {
		_, err = f.host.Exec(ctx, `SELECT tine.borrow($1)`, states)
	}
	return unavailable("borrowing sequences", err)
}

func (f *Follower) forgetSequences(ctx context.Context, host *pgx.Conn) error {
	var borrowed, gone []uint32
	if err := host.QueryRow(ctx, `SELECT ARRAY(SELECT sequence FROM tine.borrowed WHERE sequence <> 0)`).Scan(&borrowed); err != nil {
		return err
	}
	err := f.main.QueryRow(ctx, `SELECT ARRAY(SELECT s FROM unnest($1::oid[]) s WHERE (tine.sequence_options(s)).seqrelid IS NULL)`, borrowed).Scan(&gone)
	if err == nil && len(gone) > 0 {
		_, err = host.Exec(ctx, `SELECT tine.forget_sequences($1)`, gone)
	}
	return err
}
