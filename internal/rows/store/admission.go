package rowstore

// A server's process is used only once it has been found to have all that the Witness asks for.
//
// That finding would be stale at once if a node that has been paused could still add a commit of the last primary's. So the
// Witness is first told to take no other process's testimony, and only then read for the last time.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// recheckTimeout is how long a new connection waits for the Witness, if the same server process has passed before.
const recheckTimeout = 200 * time.Millisecond

// startSQL spells out tine.server_start, which a database lacks until it has been upgraded.
const startSQL = `SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::int8`

// witnessedSQL gives a row if the server's commits may have been witnessed.
const witnessedSQL = startSQL + ` FROM tine.timeline WHERE NOT tine.failover_is_lossless() AND (witnessed_since IS NOT NULL OR tine.has_standbys())`

// unheard is a failure of the Witness, as opposed to a refusal.
type unheard struct{ error }

func (u unheard) Unwrap() error { return u.error }

// checkWitnessed refuses a server that lacks a commit which was acknowledged.
func (s *Store) checkWitnessed(ctx context.Context, db ask.Querier) error {
	if s.witness.Witness == nil {
		return nil
	}
	server, err := ask.One[branch.ServerStart](ctx, db, witnessedSQL)
	if errors.Is(err, pgx.ErrNoRows) || predatesWitness(err) {
		return nil
	} else if err != nil {
		return err
	}
	if server != branch.ServerStart(s.witness.passed.Load()) {
		return s.admit(ctx, db, server, witnessTimeout)
	}
	if err := s.admit(ctx, db, server, recheckTimeout); !errors.As(err, new(unheard)) {
		return err
	}
	return nil // a process that has run all along loses nothing, so an election need not keep its clients out
}

// predatesWitness reports whether witnessedSQL failed because Tine has yet to be installed or upgraded.
func predatesWitness(err error) bool {
	state := sqlstate.Of(err)
	return notInstalled(err) || state == sqlstate.UndefinedTable || state == sqlstate.UndefinedColumn
}

// readmit follows a testimony that was not taken. The server may have been given its standbys since this node connected.
func (s *Store) readmit(ctx context.Context) error {
	return s.witnesses.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		server, err := ask.One[branch.ServerStart](ctx, conn, startSQL)
		if err != nil {
			return err
		}
		return s.admit(ctx, conn, server, witnessTimeout)
	})
}

// admit looks before it asks for admission too, so that a server which is refused does not disturb the right one.
func (s *Store) admit(ctx context.Context, db ask.Querier, server branch.ServerStart, patience time.Duration) error {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		parts, err := s.witness.Recall(asking)
		if err != nil {
			return noWitness(err)
		}
		for _, part := range parts {
			if err := s.requireTestimony(ctx, db, part); err != nil {
				return err
			}
		}
		if !slices.ContainsFunc(parts, func(part branch.Testimony) bool { return part.Server != server }) {
			s.witness.passed.Store(int64(server))
			return nil
		}
		if err := s.witness.Admit(asking, server); err != nil {
			return noWitness(err)
		}
	}
}

func noWitness(err error) error {
	return unheard{branch.ErrUnavailable.Withf("cannot tell whether the database has every commit: %v", err)}
}

func (s *Store) requireTestimony(ctx context.Context, db ask.Querier, t branch.Testimony) error {
	if err := requireMarker(ctx, db, t.Marker); err != nil || len(t.Commits) == 0 {
		return err
	}
	// PostgreSQL forgets how old transactions ended, but by then the latest cut sees them.
	latest := s.latest()
	if err := requireMarker(ctx, db, latest); err != nil {
		return err
	}
	commits := slices.DeleteFunc(slices.Clone(t.Commits), latest.Snapshot.Sees)
	lost, err := ask.All[int64](ctx, db, `SELECT xid FROM unnest($1::int8[]) xid WHERE pg_xact_status(xid::text::xid8) IS DISTINCT FROM 'committed'`, commits)
	if err == nil && len(lost) > 0 {
		return lacks(fmt.Sprint("transaction ", lost[0]))
	}
	return err
}
