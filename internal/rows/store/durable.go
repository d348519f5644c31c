package rowstore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/land"
)

// Keys of a connection's CustomData.
const (
	warned         = "warned"
	onTaken        = "on taken"
	stopCancelling = "stop cancelling"
)

func hearNotice(conn *pgconn.PgConn, notice *pgconn.Notice) {
	land.HearNotice(conn, notice)
	if notice.SeverityUnlocalized == "WARNING" && notice.Routine == "SyncRepWaitForLSN" {
		conn.CustomData()[warned] = notice.Message
	}
	if taken, _ := conn.CustomData()[onTaken].(func()); taken != nil && notice.Code == codeTaken {
		taken()
	}
}

// prepareConnection checks the database, and overrides the defaults that settings cannot.
func (s *Store) prepareConnection(ctx context.Context, conn *pgx.Conn) error {
	if err := s.checkMemory(ctx, conn); err != nil {
		return err
	}
	if err := s.checkWhose(ctx, conn); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, script("connection")); err != nil {
		return err
	}
	var database, timeline uint32
	var canPrepare bool
	err := conn.QueryRow(ctx, `SELECT oid, ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8, current_setting('max_prepared_transactions') <> '0'
		FROM pg_database WHERE datname = current_database()`).Scan(&database, &timeline, &canPrepare)
	if err != nil {
		return err
	}
	conn.PgConn().CustomData()[databaseOID] = database
	conn.PgConn().CustomData()[prepares] = canPrepare
	s.witness.timeline.Store(timeline)
	return nil
}

// prepareReader prepares a connection that takes cuts, or reads through them.
func (s *Store) prepareReader(ctx context.Context, conn *pgx.Conn) error {
	if err := s.prepareConnection(ctx, conn); err != nil {
		return err
	}
	return outliveCrash(ctx, conn)
}

// outliveCrash keeps cuts from showing an unlogged table that a crash has emptied. See crashes.sql.
func outliveCrash(ctx context.Context, db ask.Querier) error {
	_, err := ask.One[bool](ctx, db, `SELECT tine.outlive_crash() IS NULL`)
	if notInstalled(err) {
		return nil
	}
	return err
}

// neverCancel keeps a connection from dialling again, as pgx does to cancel a statement that
// it gives up on. That would end a commit's wait for a standby, and show a merge that a failover can take back.
func neverCancel(_ context.Context, config *pgx.ConnConfig) error {
	stop := stoppableDial(config)
	config.AfterConnect = func(context.Context, *pgconn.PgConn) error { stop(); return nil }
	return nil
}

// cancelUntilHeld lets hold do for a connection what neverCancel does from the start.
func cancelUntilHeld(_ context.Context, config *pgx.ConnConfig) error {
	stop := stoppableDial(config)
	config.AfterConnect = func(_ context.Context, conn *pgconn.PgConn) error {
		conn.CustomData()[stopCancelling] = stop
		return nil
	}
	return nil
}

func stoppableDial(config *pgx.ConnConfig) (stop func()) {
	var stopped atomic.Bool
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if stopped.Load() {
			return nil, errors.ErrUnsupported
		}
		return dial(ctx, network, address)
	}
	return func() { stopped.Store(true) }
}

// checkMemory refuses a database that has lost commits. It would hand out their
// transaction ids again, and so change what every cut shows. No such loss
// leaves a connection open, so it is enough to check new ones.
func (s *Store) checkMemory(ctx context.Context, db ask.Querier) error {
	if s.latest == nil || s.detached.Load() {
		return nil
	}
	if err := requireMarker(ctx, db, s.latest()); err != nil {
		return err
	}
	return s.checkWitnessed(ctx, db)
}

func requireMarker(ctx context.Context, db ask.Querier, cut branch.RowCut) error {
	if cut.Marker == 0 {
		return nil
	}
	remembers, err := remembers(ctx, db, cut)
	if err == nil && !remembers {
		return lacks(fmt.Sprint("cut marker ", cut.Marker))
	}
	return err
}

func lacks(what string) error {
	return branch.ErrUnavailable.Withf("the database lacks %s, so it has been restored, rolled back or replaced, or a standby that was behind has been promoted, and branches would read wrong rows; "+
		"bring back the server that has every commit, or give the branches up with 'tine abandon'", what)
}

// Detached says that the cluster has no branches any more, so that the database need not have their cuts.
func (s *Store) Detached() { s.detached.Store(true) }

// durably runs commit, and fails unless what it committed is replicated. A
// commit whose wait for a standby is cancelled succeeds with only a warning.
func durably(ctx context.Context, pool *conns.Pool, commit func(*pgxpool.Conn) error) error {
	return pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		raw := conn.Conn()
		delete(raw.PgConn().CustomData(), warned)
		if err := commit(conn); err != nil {
			return err
		}
		return Confirmed(raw)
	})
}

// Confirmed fails if a commit on one of the Store's connections has gone on without its standby.
func Confirmed(conn *pgx.Conn) error {
	if warning, ok := conn.PgConn().CustomData()[warned]; ok {
		return branch.ErrUnavailable.Withf("the database did not confirm a commit: %s", warning)
	}
	return nil
}

// PoolConfig returns the settings for more connections like the Store's own, which never cancel a statement.
func (s *Store) PoolConfig() *pgxpool.Config {
	config := s.admin.Config()
	config.BeforeConnect, config.AfterConnect = neverCancel, s.prepareReader
	return config
}
