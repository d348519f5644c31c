package conduit

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// examineEvery is how many watches pass between two in which the server is asked about a session that is not at rest.
	examineEvery = 10
	// listenersEvery is the same for one that listens, even at rest.
	listenersEvery = 50
	// mostLocks is the part of the server's table of locks that one branch's sessions may hold.
	mostLocks = 0.25
	// A listener keeps all that follows in the server's one queue of notifications, while it is in a transaction or its client
	// does not read. Nothing tells who listens. So past mostQueued of the queue, no session may stall, or have a transaction older than queuePatience.
	mostQueued    = 0.25
	queuePatience = 10 * time.Second
)

var errGone = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection: its database was dropped, or its branch discarded, reset or rebased")

var errLocks = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "terminating connection: its branch holds more than a quarter of the server's locks"),
	"Take fewer in one transaction, or raise max_locks_per_transaction.")

var errQueue = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "terminating connection: it may be what keeps the server's queue of notifications a quarter full"),
	"A session that listens must read its notifications, and keep its transactions short.")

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
		thorough := n%examineEvery == 0 && s.stirred.Swap(false) || n%listenersEvery == 0 && s.notified.Load()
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
	vitals, err := s.backend.Vitals(ctx, s.Quota.Own(s.Owner.View))
	if err != nil || vitals.Running+vitals.Idle+vitals.Open > 0 || vitals.Stalled {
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
	case vitals.QueueShare > mostQueued && (vitals.Stalled || vitals.Open > queuePatience):
		return errQueue, nil
	}
	if err = s.Quota.CheckSize(ctx, s.Owner.View); errors.Is(err, branch.ErrLimit) {
		return err, nil
	}
	return nil, err
}
