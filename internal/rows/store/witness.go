package rowstore

// A commit that waited for one standby is lost if another is promoted, and leaves no trace there. So where
// commits wait for standbys, each is acknowledged only once a Witness has recorded a marker that was committed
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
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// excusedFor is how long a node believes that commits need no witness. tine.accept_recovery allows for twice that.
	excusedFor     = 500 * time.Millisecond
	recordTimeout  = time.Second
	witnessTimeout = 10 * time.Second
	// recheckTimeout is how long a new connection waits for the Witness, if the same server process has passed before.
	recheckTimeout = 200 * time.Millisecond
)

// A Witness keeps one server's latest marker, apart from that server.
type Witness interface {
	Record(context.Context, branch.RowCut) error
	// Recall returns the latest that any node had recorded before the call, or zero.
	Recall(context.Context) (branch.RowCut, error)
}

type witness struct {
	Witness
	passed   atomic.Pointer[time.Time] // when the server that last had the Witness's marker was started
	rounds   share.Round
	flushes  share.Round
	timeline atomic.Uint32
	excused  atomic.Pointer[time.Time] // when the server was asked, if it said that commits need none
}

func (w *witness) isExcused() bool {
	asked := w.excused.Load()
	return w.Witness == nil || asked != nil && time.Since(*asked) < excusedFor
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
	return classify("having a commit witnessed", err)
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
		// A backup may have frozen the Witness meanwhile, and then the server excuses the next try.
		brief, cancel := context.WithTimeout(ctx, recordTimeout)
		err = w.Record(brief, cut)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// witnessedSQL gives a row if the server's commits may have been witnessed.
const witnessedSQL = `SELECT pg_postmaster_start_time() FROM tine.timeline
	WHERE NOT tine.failover_is_lossless() AND (witnessed_since IS NOT NULL OR tine.has_standbys())`

// checkWitnessed refuses a server that lacks the Witness's marker.
func (s *Store) checkWitnessed(ctx context.Context, db ask.Querier) error {
	w := &s.witness
	if w.Witness == nil {
		return nil
	}
	started, err := ask.One[time.Time](ctx, db, witnessedSQL)
	if errors.Is(err, pgx.ErrNoRows) || predatesWitness(err) {
		return nil
	} else if err != nil {
		return err
	}
	passed, patience := w.passed.Load(), witnessTimeout
	known := passed != nil && passed.Equal(started)
	if known {
		patience = recheckTimeout
	}
	recalling, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	marker, err := w.Recall(recalling)
	if err != nil && known { // a process that has run all along loses nothing, so an election need not keep its clients out
		return nil
	} else if err != nil {
		return branch.ErrUnavailable.Withf("cannot tell whether the database has every commit: %v", err)
	}
	if err := requireMarker(ctx, db, marker); err != nil {
		return err
	}
	w.passed.Store(&started)
	return nil
}

// predatesWitness reports whether witnessedSQL failed because Tine has yet to be installed or upgraded.
func predatesWitness(err error) bool {
	state := sqlstate.Of(err)
	return notInstalled(err) || state == sqlstate.UndefinedTable || state == sqlstate.UndefinedColumn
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

// Excuse lets commits go without a witness for a while, as they must during a backup, which freezes it. Until
// that ends the server trusts no promotion. It reports whether commits would otherwise have needed one.
func (s *Store) Excuse(ctx context.Context, while time.Duration) (bool, error) {
	var excused bool
	err := durably(ctx, s.decisions, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT tine.excuse_commits($1)`, while).Scan(&excused)
	})
	return excused, classify("preparing the database for a backup", err)
}

// Record has the Witness record a marker, whether or not commits need one.
func (s *Store) Record(ctx context.Context) error {
	cut, err := s.Horizon(ctx)
	if err != nil {
		return err
	}
	return s.witness.Record(ctx, cut)
}
