package rowstore

// A commit that waited for one standby is lost if another is promoted, and leaves no trace there. So where
// commits wait for standbys, each is acknowledged only once the manifest has recorded a marker that was committed
// after it. A server that lacks the commit lacks that marker too, and checkMemory refuses it.
//
// The server says whether its commits need that. While they do not, it trusts no promotion. See crashes.sql.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
)

const (
	// excusedFor is how long a node believes that commits need no witness. tine.accept_recovery allows for twice that.
	excusedFor     = 500 * time.Millisecond
	recordTimeout  = time.Second
	witnessTimeout = 10 * time.Second
)

type witness struct {
	record   func(context.Context, branch.RowCut) error
	rounds   share.Round
	flushes  share.Round
	timeline atomic.Uint32
	excused  atomic.Pointer[time.Time] // when the server was asked, if it said that commits need none
}

func (w *witness) isExcused() bool {
	asked := w.excused.Load()
	return w.record == nil || asked != nil && time.Since(*asked) < excusedFor
}

// A Timeline names the stretch of a server's history between two promotions.
type Timeline uint32

// Timeline returns that of the server to which this node last connected. It makes no call.
func (s *Store) Timeline() Timeline { return Timeline(s.witness.timeline.Load()) }

// Witness returns once no server that lacks a commit can pass for this one. on is the Timeline from before that commit was sent.
func (s *Store) Witness(ctx context.Context, on Timeline) error {
	var err error
	if !s.witness.isExcused() {
		ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
		defer cancel()
		err = s.witness.rounds.Do(ctx, s.witnessRound)
	}
	if err == nil && s.Timeline() != on {
		err = errors.New("the database failed over first")
	}
	return classify("recording a commit in the manifest", err)
}

// Flush returns once all that the server has committed is as durable as a commit that waits. The log is flushed and sent in order.
func (s *Store) Flush(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	return classify("making a commit durable", s.witness.flushes.Do(ctx, func(ctx context.Context) error {
		_, err := s.markIf(ctx, s.witnesses, "true", nil)
		return err
	}))
}

func (s *Store) witnessRound(ctx context.Context) error {
	w := &s.witness
	for !w.isExcused() {
		asked := time.Now()
		cut, err := s.markIf(ctx, s.witnesses, "tine.needs_witness()", nil)
		if errors.Is(err, pgx.ErrNoRows) {
			w.excused.Store(&asked)
			return nil
		}
		if err != nil {
			return err
		}
		// A backup may have frozen the manifest meanwhile, and then the server excuses the next try.
		brief, cancel := context.WithTimeout(ctx, recordTimeout)
		err = w.record(brief, cut)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// witnessed is durably, for a commit that no cut is sure to follow before someone relies on it.
func (s *Store) witnessed(ctx context.Context, pool *conns.Pool, commit func(*pgxpool.Conn) error) error {
	var on Timeline
	err := durably(ctx, pool, func(conn *pgxpool.Conn) error {
		on = s.Timeline()
		return commit(conn)
	})
	if err != nil {
		return err
	}
	return s.Witness(ctx, on)
}

// Excuse lets commits go without a witness for a while, as they must while the manifest is frozen. Until
// that ends the server trusts no promotion. It reports whether commits would otherwise have needed one.
func (s *Store) Excuse(ctx context.Context, while time.Duration) (bool, error) {
	var excused bool
	err := durably(ctx, s.decisions, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT tine.excuse_commits($1)`, while).Scan(&excused)
	})
	return excused, classify("preparing the database for a backup", err)
}

// Record has the manifest record a marker, whether or not commits need a witness.
func (s *Store) Record(ctx context.Context) error {
	cut, err := s.Horizon(ctx)
	if err != nil {
		return err
	}
	return s.witness.record(ctx, cut)
}
