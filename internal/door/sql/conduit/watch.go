package conduit

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/rows/realdb"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// examineEvery is how many watches pass between two in which the server is asked about a session that is not at rest.
	examineEvery = 10
	// mostLocks is the part of the server's table of locks that one database's sessions may hold.
	mostLocks = 0.25
)

var errGone = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection: its database was dropped, or its branch discarded, reset or rebased")

var errLocks = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "terminating connection: its database holds more than a quarter of the server's locks"),
	"Take fewer in one transaction, or raise max_locks_per_transaction.")

// watch returns the reason for which the session must end. It goes by what the server says, which no order of messages can mislead.
func (s *Session) watch() error {
	ticker := time.NewTicker(session.WatchEvery)
	defer ticker.Stop()
	for n, warned := 1, false; ; n++ {
		select {
		case <-s.ctx.Done():
			return nil
		case <-s.Database.Gone:
			return errGone
		case <-s.Owner.Gone:
			return errGone
		case <-s.Home.Store.Closed():
			return session.ErrLost
		case <-ticker.C:
		}
		thorough := n%examineEvery == 0 && s.stirred.Swap(false)
		if !thorough && s.sent.Age() < session.WatchEvery {
			continue
		}
		ctx, cancel := s.call()
		reason, err := s.Home.Weigh(ctx, s.PID())
		if reason == nil && thorough {
			var failed error
			reason, failed = s.examine(ctx)
			err = errors.Join(err, failed)
		}
		cancel()
		if reason != nil {
			return reason
		}
		if err != nil && !errors.Is(err, pgx.ErrNoRows) && !warned {
			warned = true
			slog.Warn("cannot hold a session in a real database to its limits", "error", err)
		}
	}
}

func (s *Session) examine(ctx context.Context) (reason, err error) {
	vitals, err := s.backend.Vitals(ctx)
	if err != nil || vitals != (realdb.Vitals{LockShare: vitals.LockShare}) {
		s.stirred.Store(true)
	}
	if err != nil {
		return nil, err
	}
	switch cancel, reason := s.Home.Limits.Outlasted(vitals); {
	case cancel:
		s.canceled.Store(session.Response(reason))
		return nil, s.backend.Cancel(ctx)
	case reason != nil:
		return reason, nil
	case vitals.LockShare > mostLocks:
		return errLocks, nil
	}
	if err = s.CheckSize(ctx, s.Owner.View); errors.Is(err, branch.ErrLimit) {
		return err, nil
	}
	return nil, err
}
